# A switch, hop by hop

**Problem.** On 100 machines `full-house.toml` had a join p99 of 327, 437 and 594 ms around the switch, against 400. The guess was that a home's
restating of 60,000 readers shared connections with its joins.

## The trace

`GUILDHALL_LOG=info,guildhall::joins=debug` times each join at its home, on the trunk and at the authority. `extra/switch.toml` gives one home the largest
home's joins and writes, and a fifth of its readers. It was played over real packets, at 80 ms and 0.1% loss.

| ms after the release | For a home that was near the source |
|---|---|
| −30 to 0 | Joins wait at the frozen source |
| 45 | They reach the target, on connections that were opened during the notice |
| 70 to 80 | The seals have crossed, and the target serves |
| 100 to 120 | All that waited is committed and answered: 5 to 9 kB for a join, and up to 25 with a screen that the home lacks |
| 150 to 170 | The answers are at the home. One that does not fit its connections' first windows takes 80 more. |

So the first to wait take about 200 ms, or 280. Those that took longer had three causes.

| Who | Why | Mend |
|---|---|---|
| A busy home's joins, begun 250 to 400 ms after the release | The pile passed the margin of 16, so the home pinged the two spare replicas. Once they answered, they were the least busy and got the next requests. Each had **one new connection**, where the trunk's replica had 16. That cost a round trip up, and one or two down. | A busy home, and the source's own, warms and pings all three during the notice |
| Joins at the target's own home | The client called the source after its answer: [K590](../bugs/K590-a-join-at-the-target-asked-the-source.md) | The home adds that vouch |
| All homes' joins, for half a second. Seen only on separate machines. | The target sent 160 MB in that second, and 100 in others. With the worst seed one replica's link dropped 4,967 packets. By arithmetic the rest is 37,000 openings and seals, 210,000 grants and the commits that had waited. | Each home restates in a turn of its own, within a microsecond for each member, and 2 s at most |

Two smaller changes went in with those.

- A flush of 1,400 grants held its trunk's lock for 10 to 20 ms, and each join of that home takes the lock on a live thread. A flush now has about 230.
- A join waited for a redirect of its own, from a source that is then sending every home the seals. It now goes on once its home has heard in any way.

**The guess was wrong.** A restating call of 135 kB takes four round trips on a new connection, but joins avoid that connection. Their way up took 43 to 50 ms at the median meanwhile.

## What each gained

32 quiet AMD EPYC cores, `b293d32b` and the change in turn, seeds 1 to 3. Every gate held. The changes went in together, but the first two touch different joins.

| `extra/switch.toml`, ms | Before | After |
|---|---|---|
| The large home's slowest join begun from 250 to 400 ms, as the home timed it | 242, 276, 349 | 116, 126, 123 |
| The slowest at the target's own home | 414, 30, 699. The second had none under way. | 117, 97, 74 |
| p99 around the switch | 245, 227, 327 | 212, **254**, 186 |

The 254 was the source's own home, which has no trunk to measure and so had not warmed its spares. It now does, which was not timed by itself.
That group is too small to show the turns, and neither of the two smaller changes was timed by itself.

| 100 machines, one run each | Before | `a9824494`, which has other work too |
|---|---|---|
| `full-house.toml`, seed 45: p99 around the switch, ms | 594 | **286**, and every budget |
| The largest home's worst median in 100 ms, from 0.3 s after the release | 495 | 186 |
| Packets that the target's links dropped | 4,967 | None seen |
| `avalanche.toml`, seed 44: p99; the rush's median | 422; 114 | **376; 105**, against 250 and 100 |

**The price.** In a group of a million, a tail's first messages from the new tenure come up to a second later. A busy home opens up to 32 more connections, which close after 20 s if idle.

## Options not built

| Option | Why not |
|---|---|
| Count against the margin only the requests that are older than a round trip | Those that wait for the activation are, so the cold spares would get all the rest |
| The authority paces all homes' changes from one budget | Keys cost nothing, so strangers could use it up. It would also let one group's circles delay another's. |
| No opening for a home that names its tip | It would save about 17 of the 60 MB, and change the wire |

## What is left

In the full house the largest home's first joins still take a second window, and end at 270 to 320 ms. The target's links still reach 63 to 83 MB/s of their 100 in that second.

**`avalanche.toml` misses.** Of its 15 slowest joins around the switch, 13 were at eight small homes. Each has a replica on one machine that was 91% busy, and most of those joins began before the freeze.
The next were the largest home's, at 280 to 365 ms. Its tails are full, so until its trunk flows every answer brings whole screens, 30 kB in place of 12, and took 150 to 280 ms to come down.
By reading, their early stripes prefer the connections that carry the trunk's backlog, since no call awaits an answer there. Nothing was tried for that.
