# Group commit, and no beat

**Problem.** A join's median had nearly doubled ([K461](../bugs/K461-a-joins-median-has-risen.md)). The log's rounds kept to [a beat](one-beat.md) of 3 ms plus 150 µs for each caller, which at 4,500 commands a second settles at 9 ms.
A replica's second batch left right behind its first, nearly empty. So most commands waited for a free place and then for the next beat: one and a half beats, by arithmetic.

## What was tried

One build, with [switches](group-commit.patch) on top of `b293d32b`, on 32 quiet EPYC cores with no link-time optimization. **Each cell is one run of 3 to 5 s.**
The *rush* is `stampede-direct.toml` at 1,700 joins a second with no handoff, and the *ceiling* is `ceiling.toml` at 4,000, which fills its six cores. *Overload* is `scripts/overload direct 3000`.

| A batch leaves | In flight | Rush: median; p99, ms | Ceiling: median; p99 | 2,000 commits a second: median; p99; cores | Overload: joins a second |
|---|---|---|---|---|---|
| On the beat, as it was | 2 | 18.9; 32 | 84; 209 | 6.6; 11.4; 1.5 | 536 |
| **At once** | **1** | **14.4; 27** | **68; 190** | **3.0; 5.5**; 2.2 | 483 |
| When a turn of the live threads brings no more | 1 | 15.0; 27 | 106; 218 | 3.5; 6.2; 2.9 | 591 |
| When the live threads run dry, or after 10 ms | 1 | 16.7; 31 | 108; 235 | 4.0; 6.6; 2.2 | 629 |
| The same | 2 | 20.0; 37 | 92; 273 | 3.6; 7.1; 3.3 | 453 |
| The same, and the leader runs one round at a time | 2 | 15.8; 29 | 210; 477 | 4.3; 7.8; 2.6 | 399 |

At once with two in flight took 3.3 cores for a p99 of 7.1 ms, on another such machine.

The second row is kept. It is the quickest wherever the load fits, and has no timer and no constant. Reads do the same: one round at a time.

**Its cost.** Rounds take whatever processor time is spare, and give it back as they slow down. So the authority took 26% more in the rush, 41% more at 2,000 commits a second, and the same at the ceiling.
A later run of those commits took 2.8 cores. Three replicas that share one overloaded core serve 10% fewer direct joins. Between distant replicas a busy commit takes one and a half round trips on average, and two at most.

On separate machines, `full-house.toml` then met every budget at seed 45, with a p99 of 286 ms around the switch where it had 594. That build had other changes too.

**Wrong guesses.** That waiting for the live threads to run dry would raise the ceiling. It helped only on one core, and elsewhere put each commit behind their whole queue.
That the beat was all of K461: it explains 4.5 ms at 1,700 joins a second, and 16 to 17 ms near the ceiling.

## Where each target stands

Single runs at `bd8a934f`, by `scripts/measure-authority` and `scripts/overload`. These machines were slow: one gave 1,768 µs for the code that had earlier measured 1,334. **Every row is missed.**
The limits are estimates from unit costs: signatures, hashes, cache misses and system calls.

| | Target | Measured | Limit | Distance | Designs tried |
|---|---|---|---|---|---|
| A join at 3,000 a second, with the 2,000 commits beside them, µs | 750 | 1,698 | 245 | 7 times | The table above, and [cheaper applying](applying-in-place.md) |
| Joins a second on six cores | 10,000 | 4,747 | 28,000 | 6 times | The same |
| 2,000 commits a second: cores; p99, ms | 0.6; 4 | 2.8; 6.5 | 0.1 cores | 28 times | The table above, and [slower rounds](one-round-trip.md) |
| `firehose.toml`, worked out from 6 s of its overload | 280,000 | 116,000 | 670,000 | 6 times | [A thread for the applier](one-round-trip.md#the-firehose), and [shared tables](applying-in-place.md) |
| Direct joins at four; thirteen times capacity | 90% | 71%; 24% | About 88%; 48% | 1.2; 2 times | [Below](#past-capacity) |
| Through homes at eleven times, of what three times gave | 90% | 78% | | | [Newest first, and a share for writes](a-line-before-the-handshake.md) |

Call stacks of the three replicas show why. They are from a busy machine, with the beat still in place.

| % | Joins through homes | 2,000 commits a second | A small firehose |
|---|---|---|---|
| Consensus, with its connections | 20 | 37 | 12 |
| The log's files | 7 | 12 | 1 |
| Applying and publishing, three times | 20 | 16 | 39 |
| Requests and answers | 12 | 11 | 13 |
| Trunks and tails | 17 | 0 | 8 |
| Callers' connections | 11 | 5 | 4 |
| Checking signatures | 6 | 5 | 17 |

- **A join** has no stage over a fifth, so any two would have to be free to halve it.
- **A round** costs about 2.4 ms over the three replicas, whatever it carries. So 0.6 cores buy 250 rounds a second and nothing else, and a p99 of 4 ms needs at least 500. Only a cheaper round meets both, which means a Raft without a task and a call for each message.
- **The firehose** is bound by one thread on each replica, which applies every commit. The target leaves it 3.6 µs, and it takes about 8. A third of that is searching rosters. Applying streams side by side was not built.

### The stampedes

`stampede-direct.toml` was void on these machines, with the beat and without. In the rush, the 12 cores that the lab has left for clients were 98 to 100% busy, and the other 20 were at 45 to 78%.
So its latency there is the generator's queue. That may be the rest of K461, whose figures came from different machines. The clients' profile is flat: the members who are online take 17%, pagers 12%, and checking snapshots 9%.

`stampede-chat.toml` was void too, since its handoff took 7.3 s and so missed the rush. Its p99 around the switch was 201 ms.
In a profiled run on a shared machine, the old authority used 4.6 of its six cores, 60% of that on the live threads. The new one used 3.5, and over a third of that checked the copy.

### Past capacity

**The void at ten times was the generator's.** Linux gives `connect` the even ports first, and searches them all once they are taken. Past 14,116 connections to one address, a dial took 1,100 to 1,500 µs in place of 15.
That is the fourth second at 10,000 a second. `scripts/overload` now has more ports, and its generator is 3 ms late at p99, where it was 4 s.

| Direct joins offered a second | 1,000 | 2,700 | 9,000 |
|---|---|---|---|
| Served | 690 | 493 | 166, falling from 279 to about 100 |
| Dials for a join | 1.2 | 1.8 | 3.2 |

At about six times capacity, callers who only wait took at least 11% of the samples: 4.0 to accept, 2.4 to read the hello, and 4.3 to say "wait". That is 40 to 60 µs each, and the limit in the table above follows from it.
At thirteen times the dials double, probably because the kernel's backlog overflows and callers hear nothing. 90% would leave a waiting caller 13 µs, less than an accept and a close.

| Design | Outcome |
|---|---|
| Sixteen handshakes in a turn, for larger batches | 628 a second against 740, on a shared machine |
| Batches that wait for the live threads | 629 against 483, but slower wherever the load fits |

Through homes, at 8,000 a second on a shared machine, the homes keep the excess, and the authority's stacks are much as when the load fits: consensus 21%, applying 21, requests 15, signatures 9.
But joiners who have waited dial more, 1.4 times for a join, and new connections take about 6%. The rest of the fall, and why over 1% of writes then go unanswered, was not found.

### The blackouts

`blackout-small.toml`, cut to 65 s, held every gate and was void. Its backlog of 3,893 tasks was gone within 10 s of the pause's end. But its median join took 400 ms *before* the pause, so it measures the machine:
240 processes and the lab share 20 cores, at a load average of 232. The small servers took 13 cores, and both authorities together 1.6.

Of all 32 cores, live threads had 25%, consensus 17%, the lab 15%, and applying 0.8%. No function had over 1.3%. So consensus takes over five cores for 800 commits a second.
A log that anyone has wanted within a second sends thirteen heartbeats a second, and there are 240 logs. Two switches of a line or two were tried on 16 calm servers, with 120 small groups and 40 commits a second:

| Cores, in two runs each on a shared machine | Consensus | All threads |
|---|---|---|
| **As it is** | 1.20, 1.19 | 2.4, 2.4 |
| A log rests after 100 ms, not 1 s | 0.97, 0.93 | 2.1, 2.1 |
| Heartbeats every 200 ms, not 75 | 0.81, 0.73 | 2.0, 1.8 |

Neither is kept. The better saves a fifth, and would need a failover nearly three times as slow. The live threads of such a calm process wake 170 times a second, which was not traced. The long blackout was not run again.
