# A line before the handshake

**Problem.** Past capacity, goodput fell towards nothing ([K55](../bugs/K55-a-pause-outlasts-itself.md)). A handshake that waited looked like a frozen replica, so each
joiner dialled all three, and again in each round of its search: 7.7 dials for a join at three times capacity.

## Saying "wait" with no cryptography

| Option | Verdict |
|---|---|
| A byte or a record of our own before TLS | Every other TLS client breaks on it, unless it has asked for it. |
| A warning alert | Node gives no event for it. Not tried. |
| "Come back at this time", and close | It needs an estimate of the rate, as [the first line](overload.md) did. Not built. |
| **Send the first four bytes of the server's hello one at a time** | Chosen. They are always `16 03 03 00`, so it is ordinary TLS, and Node sees it in `bytesRead`. Four bytes, 5 s apart, cover a join's 20 s. |

Browsers get no such bytes: with a post-quantum key share the fourth differs, and they dial one address anyway.

## Who is let in

The threads of low priority are gone. By their weight they took a quarter of a core whatever the backlog, and a quota on processor time ignores priorities.
Each live thread now does one handshake after the tasks that were ready before it.

| Handshakes and accepts in a round | Direct joins served a second, of 3,000 | Dials for a join |
|---|---|---|
| **1 and 8** | 633, 561 | 1.7 |
| 1 and any number | 539 | 1.8 |
| 2 and 16 | 368 | 1.8 |
| 8 and 32 | 585 | 1.9 |
| 16 and any number | 296 | 2.7 |
| 32 and 128 | 432 | 3.1 |

Those are single runs on a busy machine, and show only that many places are worse. I had guessed that they would win by larger batches. Their requests wait instead,
their statuses come late, and clients hedge again.

Behind the handshake, a home's queue served users oldest first, and its writes waited among the joins. Both queues now serve a crowd newest first, and writes have a share of their own.

## The client

| Rule | Why |
|---|---|
| A replica that has said to wait is not late. | One dial. |
| Other dials end when one says so, or when a late one moves. | After a pause, each joiner had three handshakes under way. |
| After all replicas have failed, rest for eight round trips. | See below. |
| Nobody waits in line who has a connection open, and two calls never close each other's. | Found by reading, while looking for why writes stopped. That turned out to be the lab's writers, who had no connection yet. |

The test of a nearly full link still failed with the first two, and even with no hedge at all it took over 20 s to recover. My guess that dials were the whole cause was wrong.
Of 12,100 failures and hedges, 9,578 were `Unavailable`: the refusals filled the link, so the replicas did not hear each other, and went on refusing. The backoff began at 20 ms where a round trip took a second.

| Rest, in round trips | Mean time of a join that ended 32 to 38 s after the pause |
|---|---|
| None | All fail |
| 3 | 2.8 s |
| **8** | 0.35 s |

Asking the third replica only after a silence broke two tests of sick disks, whose clients reach just one replica.

## Measured

`scripts/overload`, on a quiet AMD EPYC with 32 cores, without LTO. The authority's three replicas share one core, and keep up with 1,000 joins a second. Each cell is one run of 8 s,
before the limit on accepts and the last rule above. Other changes lie between the two builds. The writers began with no connection.

| Offered a second | Joins served: before; after | Commits of 100 a second: before; after |
|---|---|---|
| 1,000 direct | 943; 1,005 | 97; 100 |
| 3,000 direct | 245 (void); 758 | 58; 49 |
| 10,000 direct (both void) | 18; 93 | 6; 5 |
| 1,000 through homes | 1,007; 1,006 | 100; 100 |
| 3,000 through homes | 992; 1,301 | 40; 95 |
| 10,000 through homes | 716; 577 | 8; 49 |

With the limit on accepts and the last rule, and writers who connect first, in one run each on another such machine:

| Offered a second | Joins served | Commits |
|---|---|---|
| 3,000 direct | 694 | All, with a p99 of 97 ms |
| 10,000 direct (void) | 71, and about 15 from the fourth second on | Over 1% unanswered |
| 10,000 through homes | 990, falling to about 650 | Over 1% unanswered |

So the limit on accepts did not mend ten times capacity. That run was not profiled.

| One run each | Outcome |
|---|---|
| `blackout-small.toml` | Valid, and every gate held. The tasks under way were back to their calm number within 10 s, but five budgets were missed, and `recover_s` was 46. |
| `extra/blackout-long-small.toml` | **Void**: the generator was 1 s late. 145 deadlines were missed, and as many pages. The backlog of 60,000 tasks did not fall while the load lasted. The cause was not traced. |

## Left

- **90% of capacity is held only through homes, and at ten times only on average.** Each caller who waits still costs an accept, a parsed hello, a task and fresh memory. A line of bare sockets would cost less. It was not built.
- A member with no connection waits in the same line as joiners, and has the same odds.
- The TypeScript client waits in line, but keeps its other dials until it has an answer, and dials anew in each round of a search.
- A direct joiner who has waited for 2 s asks the link's other hints for the chain, which is most of the 0.7 further dials.
