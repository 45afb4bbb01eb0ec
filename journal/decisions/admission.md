# What an authority lets in

**Problem.** The [line](overload.md) refused a crowd and told each joiner when to return, because a request could not wait without
looking lost. Status frames removed that reason. The line also knew nothing of homes, and nothing rationed handshakes, so direct
joins at three times capacity fell to zero. By reading: two connections with a fresh key could hold every call, one answer could
start 700,000 follows at a home, and one user could fill its directory.

## The queue

| Question | Chosen | Not chosen |
|---|---|---|
| Scope | One for each group | One for the replica. A frozen group would hold every place. |
| Writes | A window of their own, held only for the check of signatures | The joins' window, held until the commit. A hidden circle's writers would make outsiders wait, and so be measured. |
| Fresh keys | Two levels: fixed shares, then keys. Homes with no member are one key. | One level with a small weight each. A thousand fresh keys outweigh any home. |
| A key that arrives | Waits a whole stride | Goes at once. A key with one request at a time would then be served as often as the largest. |
| Order in a long queue | Newest first past 2,048 | Oldest first. On paper, the head of an overloaded queue has no time left, so what is served is wasted. |
| Weights | The roster's index of homes | A count on another thread every 10 s, which was built first. Until it ended, all homes weighed the same: 251, 253 and 296 turns where 585, 195 and 20 were due. |

In simulated time, with disks that hold one replica to 3,138 joins in 10 s and joiners who give up after 10 s, the second 10 s
answered 3,160 at three times that load and 3,582 at ten times, while writes went on. Processor time and handshakes cost nothing there.

## Handshakes

A queue of requests cannot help when the handshakes alone fill the cores. Of three ways to slow them, only the last was built.

| Option | Verdict |
|---|---|
| A fixed rate | It is wrong on every machine but one. |
| Ask the authority whether its queues are long | One group's crowd would shut out every user of the server. |
| Threads of lower priority | They slow down exactly while requests fill the cores. The niceness is 5, which by the scheduler's weights is a quarter of a core. |

Waiters are held, not closed: a closed caller tries the next replica at once, and a held one costs a socket.

On real processes the target was not shown. Three replicas had one core each, on 32 cores whose load average was 70 to 80, with 12 s of
direct joins and a deadline of 5 s. Each row is one run. All but the first are void: the generator ran out of its 20,000 sockets and fell
9 to 19 s behind, which counts in the commits' times too. They show only that joins do not fall to zero.

| Offered a second | Finished a second | Commits a second, of 200 | Their p99 |
|---|---|---|---|
| 600 | 590 | 208 | 67 ms |
| 1,800 | 988, at 8 requests each | 180 | 6 s |
| 2,500 | 582 | 179 | 6.5 s |
| 9,000 | 545 | 175 | 15 s |

### Measured again, and missed

The target is 80% of capacity at three and ten times capacity, and after a stop. To stay nearer the generator's limit on sockets, all three replicas
shared one busy Zen 5 core. Joins went direct for 10 s beside 100 commits a second, and were counted at the replicas every 2 s. Capacity was 500 to 580 a second.

| Offered a second | Change | Answered a second | Commits a second over the run |
|---|---|---|---|
| 1,500 | None, in four runs | 47 to 466, about 230 on average | 79 to 91 |
| 1,500 | Handshakes at the live threads' priority | 155 to 415 | 99 |
| 1,500 | 128 places for each handshake thread, not 16 | 70 to 286 | 81 |
| 1,500 | Both | 128 to 312 | 55 |
| 5,000 | None | 88 to 387 | 55 |
| 400, with all three stopped for 12 s | None | 155, and then 218 to 292 | Not counted apart |

So about **45% of capacity** is kept, and writes go on, but their p99 is 11 s or past their deadline. Every run past capacity is void, because the generator still ran out of sockets.
The rate was already at 40 to 70% in the first seconds.

Commit `1e1aecc` gave the same on a quiet Zen 3 machine, in one run each. Capacity there was about 870 a second.

| Offered a second | Answered a second, every 2 s or more | Of capacity | Commits a second, and their p99 |
|---|---|---|---|
| 900 | 476, 853, 886 | | 103; 0.5 s |
| 2,100 (void) | 443, 320, 177, 572 | 43% | 96; 11 s |
| 7,000 (void) | 430, 204, 447, 700 | 51% | 94; 11 s |
| 560, after a stop of 12 s (void) | 330, 556, 619, 523 | 58% | Not counted apart |

The first guess was that handshakes starve. They do not: they take 4% of the core at either priority. A quarter goes to connections that are accepted, read and
closed with no request, since a joiner who hears nothing dials all three replicas. That grows with what is offered, so no queue behind `accept` can meet the target at ten times.
Another 40% goes to the log and the applier. Few joins get through, so their batches stay small, and with three replicas on a core that is worse than on real ones.

A mend has to leave users in the kernel's backlog, which needs a port that servers do not share, or let a client tell a busy replica from a frozen one before the handshake.

## Quiet connections

The transport pinged any silent connection with an open call, every second between servers and every 10 s from a user. It now pings
that early only while a reply has not begun. A new call still finds a dead peer as soon as before.

The command line's `tail`, idle in 51 streams through a home, moved 10,464 bytes of TLS in 42 segments in 224 s, by the kernel's counters.
That held two spot checks and one call to a second source. With 52 bytes of headers a segment it is 4.9 MB a day, where it was 307. The
idle trunk took 135 segments, nearly all for its own ping.

Connect limits stretch only on round trips that were completed. Stretching them on timeouts was rejected: after a long partition the one
shared attempt would sit in the kernel's backoff for half a minute.

The limit of two writes in 2 ms between servers is gone, since trunks gather their own. What that costs homes was not measured.

## Left

- A home's own queue is oldest first among users, so lasting overload through homes may still waste what it serves.
- Requests carry no deadline. A hop drops one when its caller hangs up.
- The count of groups that a user has had filed is in memory, and starts again with the replica.
