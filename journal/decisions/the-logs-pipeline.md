# The log's pipeline

**Problem.** 2,000 commits a second took three replicas 2.7 cores, and three cores served 2,000 joins a second. [Group commit](group-commit.md) let rounds take all spare processor time.

A round is ten messages, three syncs and some twenty wakings. On a virtual machine each of those runs cold, and the log's threads take 1 to 1.8 ms for a round, whatever it carries.
openraft is about a quarter of that, and HTTP/2 another quarter. So the number of rounds is the lever, and consensus stays a library.

## A beat that replicas share

[The first beat](one-beat.md) was the leader's. A follower's batch left at once and waited there, so most commands waited one and a half beats.
Now each replica holds its own batch until the next multiple of the period on the wall clock. The leader waits a quarter of a period at most for those who came on recent beats.

| Option | Verdict |
|---|---|
| Each replica counts from the last round that it saw | Weighed on paper. One that is late makes a round of its own, which moves everybody's next beat, so the leader would have to hold it for a whole period. |
| The leader's answer to a proposal calls for the next | Weighed on paper. Far replicas would wait a second round trip. |
| **A grid of the wall clock** | Chosen. It has no state and no message. Clocks that differ by over a millisecond cost up to three rounds a period, and nothing else. |
| The runtime's timers | They round twice, and are 0 to 2 ms late, so the replicas would miss each other. On Linux a beat is a kernel timer. |
| A period by the rate of commands: 8 ms from 4,000 a second | Tried. Three full cores had 3,300, rounds outlasted the 4 ms, and the log still took an eighth of them. The period now follows how long rounds take. |

Only users' writes and reads wait, and only while the log has 640 a second and some of them overlap. A handoff's steps never do. Nor do replicas that are 4 ms apart or more. Joins [wait only when they are many](../bugs/K2187-joins-on-a-long-haul-are-slower.md).

## Figures

`c348da2e` against each build, alternately, on 32 quiet virtual cores of an AMD EPYC, with no link-time optimization. `steady-commits.toml` is cut to 6 s, and `ceiling-half.toml` to 8 s, with its 1,000 commits a second.
Each pair of rows had a machine of its own. In the runs marked \*, the host took cores away.

| | 2,000 commits a second: cores | p99, ms | Joins a second on three full cores, of those offered | The logs' threads then, in cores |
|---|---|---|---|---|
| Before | 2.68, 2.68, 2.80 | 5.4, 6.3, 7.8 | 1,971, 1,975 and 1,928 of 2,000 | 0.40 |
| A beat by the rate, joins gathered, and the two small changes below | 1.28, 1.20, 1.15 | 8.5, 8.8, 8.7 | 2,274, 2,247 and 2,259 of 2,500 | 0.38 |
| Before | 2.07, 2.11, 2.80\* | 6.6, 6.8, 8.0\* | 1,970 of 2,000; 2,245 of 2,300; 1,954\* of 2,000 | 0.39 |
| And a period by the rounds, the thin framing, and packed rosters | **1.14, 1.66\*, 1.03** | **8.6, 10.5\*, 8.2** | **2,400** of 2,600; 1,771\* of 3,000; **2,551** of 3,400 | 0.24, 0.31\*, 0.22 |

**Both targets are missed.** Commits were to take 1.0 core at a p99 of 8 ms. Joins were to reach 5,000 a second within their budgets, and no run here met those, before or after. The beat costs a busy commit 2 ms at p99.

The other changes were not timed by themselves. These are their shares in profiles of a very busy machine.

| Change | Before | After |
|---|---|---|
| The logs' calls have the [thin framing](a-thin-framing.md). With the period by the rounds, µs of the logs' threads for a commit. | 138 | 84 |
| A stream's joins gather for a tick before they are signed. Filling feeds, as a share of all. | 3.6% | 3.1%, in a void run |
| A block goes on from its last opening. Building pages, the same. | 1.7% | 1.4%, in that run |
| The agreed time reads the clocks once, and allocates nothing | About 1% | Not looked at |

## What stands in the way

On three full cores the logs now take 8%, the appliers 24%, and the live threads 66%. With no log at all, the cores would serve under 2,900 joins a second.
This is a join at 1,500 a second before the changes, in µs over three replicas on a busy Xeon. No function has 4%.

| Applying | The answer, with its screens | Framing, TLS and sockets | Checking 7 signatures | Feeds and trunks, with their signatures | The log and its files | The rest |
|---|---|---|---|---|---|---|
| 260 | 275 | 250 | 140 | 170 | 200 | 135 |

Half of the framing was the log's. To halve the rest, less must be done:

- A trunk brings a home 20 kB for each join. Past 1,000 joins a second the whole group-wide screen is newer than the last flush, so it goes in every answer, and down the trunk as well. Waiting for the flush would add up to 50 ms to a join.
- A join is three entries, each applied three times, signed twice by its user and once in a batch at each replica. Only a new format changes that.
- Each request on a trunk is a stream of HTTP/2 and a task, about 70 µs.

A commit at 2,000 a second takes 300 µs on the live threads and in syncs, 72 to 87 to apply, and 140 to 160 in the logs. Each request wakes a thread, and has its signature checked nearly alone.
Checking them just before the beat would save about 20. The leader's answer to a proposal, and its report to a follower that proposed nothing, are two of a round's messages that could go.

**Wrong guesses.** That the log was what held joins down: at full cores its rounds had already grown large. That the thin framing was worth 3%: cold, HTTP/2 cost several times what it does in a benchmark.
