# A line for each crowd

Later work is in [a dead home's crowd](a-dead-homes-crowd.md) and [K1651](../bugs/K1651-a-full-machine-stalls-a-handoff-and-joins.md#in-a-rush).

**Problem.** After [the first work on overload](a-rush-never-collapses.md), a rush still held up other groups' users for tens of seconds, and a direct joiner made 15 to 20 dials.

Figures are from release builds without LTO, on 32 EPYC cores, with two to four experiments side by side. The host took up to 445 core-seconds from one set of runs, so **equal runs differ by half**. A cell is one run unless it lists more.
*Starved* means three replicas on one core beside 30 spinning processes, with 1,500 or 1,600 joins a second for 30 s. *Quiet* is `scripts/overload`.

## Traced first

I logged the dials of a sample of joiners, and each small group's join by its home.

| Seen | Cause |
|---|---|
| Starved, through homes: small groups' median was 1.8 s, but 5.8 s for the authority's own users | They shared one line with the rush's users. |
| Dials at 0.4 and 1.1 s, to the other replicas | The word to wait queued behind requests on the live threads. |
| Most other dials went to the link's other hints, round after round | The search left the line after 2 s, and a late word then looked like silence. |

## Design

| Part | Chosen | Not chosen |
|---|---|---|
| Whose line | A salted hash of the group and the errand, in the TLS name. The server tries it against the eight crowds that it last saw. | The errand alone leaves other groups' joiners in the rush's line. A plain hash links a group's users for any observer. A key exchange costs as much as the accept. |
| Who shows a group | Only a call to the server itself, or to a home that is the authority. An observer who knows the id can then tell. | Marks at all homes would show that for most connections. |
| Where callers wait | Tasks, on up to four threads of their own. The second line, of bare sockets, is gone. | See below. |
| How fast a crowd comes in | While its group's direct opens wait under 0.5 s, and 16 handshakes a round | A gap for all users held up everyone. |
| The word to wait | At once in a long line, and three bytes in one packet in a very long one | The packet was a third of a waiter's cost. |
| The search | It stays in the first hint's line for half of the request's time. A stale link to a crowded former authority now costs 10 s, where it cost 2. | Never to leave would let a former authority hold a user. So a wait of over 10 s costs a second dial. |

With 16 handshakes a round a line forms later than with one. The test of that needs 100 callers beside a task of 20 ms, where 30 and 10 ms did.

## Options tried

| Callers wait on | Starved, direct: dials | Quiet, 3,000 direct: joins a second; other groups' p99, s |
|---|---|---|
| The live threads | 12 (void) | 921, 745, 951, 835; 0.54, 9.0, 0.56, 1.1 |
| One thread | 30 (void), and 11 joins a second afterwards | 713; 0.43 |
| **Up to four** | 2.0, 6.4 (void), 5.9 | 801, 860, 805, 817; 0.39, 0.31, 0.34, 0.34 |

One thread gets a forty-fifth of a starved core, which is less than the arrivals cost. Once the word is late, each caller dials three times, and it never catches up.

| Tried | Outcome |
|---|---|
| 2 handshakes a round; 48 | 449 joins a second, and 70 ms for others; 765 and 640 ms, beside 569 and 310 ms for 16 |
| A crowd's work on other threads of equal priority | Others' median fell from 240 to 70 ms in a direct rush, and goodput by a fifth. Through homes and when starved it gained nothing. Deleted. |
| 32 places for an overloaded group, in place of 96 | Through homes, others' median fell to 60 to 120 ms. But three runs served 1,191, 432 and 1,502 a second, on a host that took much of the time. Not kept. With 12 it was 961. |
| 12 places while the group is being handed off | The handoff took 9.5 s, as without. |
| 96, 160 or 256 fixed places when starved | Goodput fell to between 50 and 300 a second, and others still waited 1.4 to 2.7 s. |
| Short time slices for the server's threads, when starved | Others' p99 was 6.1 s beside 7.0. Not built. |

**Wrong guess:** that Little's law explains the starved case, so that fewer places would mend it. There a process's share of the core follows its runnable threads, and by my reading each of a join's hops waits for the kernel.

## Figures

| Measure | Target | Before | Now |
|---|---|---|---|
| Quiet, 3,000 direct: joins a second, of about 1,150 | 90% | 842 of 950, at 2,400 | 860, 805, 817: **72%** |
| Its dials; other groups' p99 | 1.5; twice 13 ms | | 1.4; **0.31 to 0.34 s** |
| 5,000 direct | 90% | | **531, 543**, at 1.9 dials. Others' p99 0.7 s. |
| 8,000 direct, void in every run | 90% | 420 | **271, which is worse.** Others are held up too. |
| Quiet, 5,000 through homes; others' p99, s | | 1,829; 1.8 | 1,888, 1,581, 1,827; **0.53, 1.5, 0.57** |
| Starved, through homes: others' p99, s. Calm is 0.2. | Twice calm | 10.1, and 31 to 45 on other machines | **7.0, under 5, 5.7** |
| Starved, direct: others' median, s; dials | | 36; 20 | 3.2, 5.4 (void), 4.4; **2.0, 6.4, 5.9** |
| Calm again after a direct line has emptied | 5 s | | Within 2 s |
| A handoff in mid-rush, through homes; direct. Calm is 0.7 s, for a group a quarter the size. | Twice calm | 6.4 s | **9.4 s; 11.3 s** |
| `full-house-small.toml` with only the leader's death: disturbed joins' p99 | 1 s | | 553 ms. At the largest home the p90 was 192, and the longest 1,047. |
| `full-house-small.toml` | Every budget | | **Void**, with the generator 612 ms late. 4.6 s around the switch. |
| `crowded-home.toml`: p99 around the switch, ms | 300 | 328, 544, 1,300 | **364**. Four later runs had 367, 487, 338 and 475, and failed `no_gaps`. |
| A home dies with about 15,000 readers, before replicas of one core each | | | Every gate held. Other joins' p99 was 16 ms. |
| The same with about 30,000 | | | Other joins' p99 was 107 ms, but **`everyone_in` failed**, which was not traced. 100,000 were not tried. |

In those runs first screens had passed over purged messages, as they now may, but the judge knew no purges of the starting history. A small scenario had 88 such violations, and none once it did. `crowded-home` was not run again.
The three runs at 3,000 direct, and one of each starved case, had the floor of 32 places that was not kept.

## The limit

An arrival cost the lobby 50 to 65 µs, by `perf`, of which three quarters were the kernel's, and 23 µs the one packet. On a core that does 1,150 joins a second, ten times that many arrivals therefore take over half.
No line in the process reaches 90% there. Only the kernel could refuse for less, and it cannot tell a crowd from a server.

## Left

- The lobby has no more weight than any thread. When it falls 350 ms behind, callers dial every replica. Bare sockets would save perhaps a third of its time.
- Other groups' requests share the live threads' one queue with a crowd's.
- A handoff in mid-rush is spent in its passes: 3.5, 3.0 and 1.0 s in one traced run, with the sender waiting mostly for its window. The freeze took 13 ms.
- Browsers send no mark, and the web listener has one line.
- Pages still have their own window, and full tails their fixed budget. The hedges among replicas are as they were.
- The simulation's homes now forge the word of overload, and claim a full link. Only the rule `Live` judges that, and no planted fault shows that it would notice.
