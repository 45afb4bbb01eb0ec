# A rush never collapses

Its line before the handshake has since been [replaced](a-line-for-each-crowd.md), and that entry has the later figures, and what is left.

**Problem.** Past capacity, and even below it on a slow authority, goodput fell towards nothing. One group's rush starved the others, and a home with a full link took 14.5 s for a join.

## Traced first

| Set-up | 0.6.0 | Now |
|---|---|---|
| Simulated: syncs of 230 ms, and one home with 850 joins and 1,300 writes a second | 40 joins a second, the longest in 13.4 s | 806, in 1.2 s |
| Simulated: 1,500 joins a second through a home | Some are held for 20 s, and told `Unavailable` | 639 a second. Each is served within 7.1 s, or refused in 4 ms. |

So the trunk's window was the first cause: writes outranked joins in it, and it was sized for 40 ms. These are the tests of `bounded/rushes.rs`.

## Design

| Part | Chosen | Not built, and why |
|---|---|---|
| Scheduler | One `FairQueue`, by class and key, in two stages: a group's own places, and then the shared ones. All is in order. | Newest first hides how long the queue is, so nobody can be refused truly. |
| Credit | The authority's signed word comes with each answer that waited 0.2 s, and costs a quarter of a place. Any other answer adds one. | A count of places needs a rate for each home at the authority, and three replicas would each give their own. |
| Refusal | By Little's law, if the wait would pass 5 s. An outage is still waited out. | A number in line would weigh circles' joins. |
| Direct callers | In order, as bare sockets, and let in as opens are answered | The group in the TLS name would give groups turns, and show it to the network. |
| A full link | A rate that falls when eight writes in a row are acknowledged late. Who waits too long is sent direct. | Smoothed round trips are stale on a quiet tail. |

## Figures

Release builds without LTO, on 32 EPYC cores, with two experiments side by side. Each cell is one run. 0.6.0 was not run beside them.

| `scripts/overload`: three replicas on one core | Joins a second |
|---|---|
| Direct: 1,500, 4,000 and 12,000 (void) offered, with a task for each caller in line | 764, 465, 51 |
| Direct: 800, 2,400 and 8,000 offered, with bare sockets. About 950 once arrivals stop. | 865, 842, 359 |
| Homes: 2,500 and 5,000 offered, with 512 places | 1,628, 1,483. Small groups' p99 1.6 and 2.5 s, against 17 ms. |
| Homes: 5,000, with as few as 16 places | 1,576. Small groups' p99 0.57 s. |
| Homes: 5,000, with at least 96, on another such machine | 2,253. Small groups' p99 0.48 s. A handoff took 6.4 s, against 0.8 in calm. An earlier one had not ended after 20 s. |
| Homes: 9,000 and 25,000, before the bare sockets | 263 and 107. Both void: the clients lagged by seconds, and went direct. |

| `crowded-home.toml` on its narrow link | Join p99 around the switch, ms |
|---|---|
| Late after 15 ms | 504, 541, 1,001 |
| Late after 7 ms, with 512 places | 656, and 298 in calm |
| Late after 8 ms and half a round trip, with a run that doubles at the lowest rate | 3,016, 3,852, 14,988 |
| **Late after 8 ms and half a round trip** | 1,300, 544, 328, and 334 to 358 in calm. Every gate held. The budget of 300 is missed. |

| Replicas beside 30 spinning processes, for a rush of 30 s | Outcome |
|---|---|
| 1,500 a second through homes, with 512 places and a task for each caller | 550 to 800 joins a second. Small groups' p99 4.9 s. |
| The same, with at least 96 places and bare sockets | 340 to 680. Small groups' p99 33 and 27 s. |
| **The same, and the authority's own users get its word** | 340 to 550. Small groups' p99 45 and 31 s, which is no better than 0.6.0's 43. |
| 1,600 a second direct, with a task for each caller | 114, 142 and 153 a second in the 15 s after it, at 3 to 7 dials for a join. Two were void. |
| **The same, with bare sockets** | 226, 252 and 216, at 15 dials. All void, since the clients lagged. |

So bare sockets gain much on a quiet core, and on a starved one seem to cost dials and other groups' time. That was not traced, nor told apart from the limit on places. A seventh of those groups' users have the authority for their home, and so wait in its line.

## Wrong guesses

- **That the rate alone would do.** Those who wait cost a status a second, which came to a third of the link. And connections that open behind a queue take it for their own way, and so look prompt. Now they cannot veto a cut, and the excess is sent direct.
- **That refusing returns with `Unavailable` would shed them.** They tried the other front and dialled again, and 134 missed their deadline.
- **That places could follow latency.** Beside 30 spinning processes, a limit of 1.5 times the least latency served 13 joins a second, and one of 8 times 20. With no limit it was 600. Only batches make such a machine work, so the limit is off where opens are slow anyway.
- **That lateness at the lowest rate must be the readers' own.** A link that is truly full gets there too, and was then never cut again.

## Jittery readers

Eight late writes in a row are common among phones. In the model of `flow/src/link_rate.rs`, 20 MB/s were offered to a link of 100. No real phones were tried.

| Writes that are late by themselves | 30% | 50% | 80% | 95% | All |
|---|---|---|---|---|---|
| A run of eight, MB/s | 20 | 16.4 | 0.26 | 0.26 | 0.26 |
| **A run that chance makes once in a million** | 20 | 20 | 20 | 20 | 20 |

The chance is taken from writes that follow a prompt one, which a queue hardly changes. A narrow link is still found at 50%.
To assume at first that all are late failed: a process that was swamped from its first moment then never cut. So it assumes none, and gives that up after a hundred cuts that bring no prompt write.
A link that drops packets with next to no queue is still not found.
