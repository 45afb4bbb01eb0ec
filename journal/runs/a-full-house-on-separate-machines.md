# A full house on separate machines

## The question

On 32 cores `full-house-small.toml` holds every gate, and its p99 around the switch is about a second. But there its 36,700 readers, its homes and its
authorities take turns on the same cores, no packet is lost, and 16 servers stand for 400. So one machine cannot say:

1. How much of that second is the product's, and how much is the readers' standing in line for a processor.
2. Whether 250,000 readers, 400 servers and links that lose packets hold together at all, and what gives way first.

The smallest set of machines for the first is about 30, with `extra/full-house-fifth.toml`. That also shows what a reader and a server cost a machine,
which sizes the set for the second.

## A fifth, at `495baf05`

27 machines with 132 cores, on the ordinary network, seed 41 ([report](full-house-fifth-27-495baf05.txt)). Each machine was sampled every second, and profiled at 49 Hz.
Every gate held. **The guess that one machine had made it look worse was wrong: it had made it look better.** The p99 around the switch was 2,267 ms, and joins at the largest home then took 13 to 21 s.

| When | What the machines showed |
|---|---|
| Before the switch, with 1,000 joins and 2,000 returns a second | A join's p99 was 205 ms |
| The copy, 13.7 s | The target's log leader sent 100 MB/s, which is all that its link carries, and used three of its eight cores |
| For 6 s after the switch | Each new replica used over six cores on its live threads, mostly to decode and hash stored slots, and sent 50 to 80 MB/s. The largest home's one trunk took in up to 90 MB/s. |
| 40 s later, with no joins | Still three cores and 25 MB/s each. A front took in as much as it sent, so it shared nothing. The tails' lag had a p99 of 31 s. |

The lab left the authorities' replicas all eight cores, where the scenario gives them six, because it kept four for clients that those machines do not play. That is mended.

The second question needs the whole size even before this is mended, since what gives way ahead of the switch, and in the lab itself, is independent of it.
A machine of four cores carried 6,500 readers at 60%, so the smallest set is about 100 machines.

## The whole, at `495baf05`

100 machines with 424 cores, seed 42 ([report](full-house-100-495baf05.txt)). **It failed gates 6, 10 and 11** ([K460](../bugs/K460-a-switch-swamps-the-new-authority.md)). The lab itself held, with 251,193 tails.

| When | What the machines showed |
|---|---|
| Until the switch, at 73 s | With up to 220,000 tails, the rush, the returns and the copy, a join's p99 in each five seconds was 194 to 266 ms. A front used under a core. |
| The source's links | With no joins its three replicas sent about 50 MB/s together. During the returns one sent 100, its link's limit, and another 55. |
| The copy, 59 s | The source waited 47 s for the target, whose one applying thread was full on each replica. The leader sent its followers about 3 GB. |
| From the switch on | The three largest homes never recovered. The p99 around the switch was 17,322 ms. |
| The killed leader | Needed 7 s from its start until it served |

## A fifth again, at `d0f9fac5`

The question: does sharing a home's catch-ups end the collapse, on the links where it was found? The same seed and layout ([report](full-house-fifth-27-d0f9fac5.txt)), now with six cores a replica.
It does. The p99 around the switch fell from 2,267 to **486 ms**, the tails' lag from 31 s to 200 ms, and the new authority's processor time by a third. Six budgets still missed.

## The whole again, at `6d34f2c5`

The question: does that hold with five times the readers, and does the faster import bring the handoff within 40 s on real links? The same seed and layout as the first whole run.

**Every gate held, and the p99 around the switch was 327 ms**, of 1,993 joins, with 254,880 tails ([report](full-house-100-6d34f2c5.txt)). Six budgets missed.

| Miss | What the machines showed |
|---|---|
| Handoff, 47 s | Two of the source's replicas ended their shares after 33 s. The longest stream then took 10 s more, with the target nearly idle. |
| Write gap, 716 ms; calm again, 8.3 s | A late election was a wrong first guess: the large group paused 197 ms at most, and the gap was one commit of a quiet club. The killed leader served 5.9 s after its start. Meanwhile its trunks had gone to one fellow, whose link was full, and the other lost half its time to its host. |
| Calm joins, 335 ms | The new authority's own users kept a p99 near 300 ms, with a median of 35 |
| Reconnects, 3.1 s | Joins at the largest home also took up to 2 s when its front died |
| Commits, 279 ms | The scenario sends 1% twice, and the lab sends the second of a causal pair from the first's site. In the quiet start and end, all others had a p99 of 126 ms. |

## A third time, with `avalanche.toml`

The questions: do spread failovers, more witnesses, lighter trunks and an even copy meet the six budgets, on a seed that nobody has seen? And where does `avalanche.toml` stand, whose 400 servers one machine cannot run at its load?

All three runs were on one set of 100 machines, and held every gate. The seed also decides which site each of the large homes is in.

| `full-house.toml` | Budget | `6d34f2c5`, seed 42 | [`12b4e52e`](full-house-100-12b4e52e.txt), seed 43 | [`940b664b`](full-house-100-940b664b.txt), seed 45 |
|---|---|---|---|---|
| Join p99 around the switch, ms | 400 | 327 | **437** | **594** |
| The pause in writes there, ms | | 43 | 67 | 139 |
| Handoff, s | 40 | **47.3** | **54.5** | **45.6** |
| Other budgets missed | | 5 | 1 | 4 |

So **327 was a good draw, and the target is not met.** Seed and code changed together, so these runs do not say whether the later code is worse at the switch. Only the last has the even copy.

**Where the p99 comes from.** Some 2,000 joins count, so twenty decide it. With seed 43, the largest home's 45 joins that were due from 70 to 270 ms after the release had medians of 350 and 404 ms. Those just before had 241, and those just after 165,
so later joins overtook them, and it is no stall of the authority. In that time the home states some 60,000 readers to the new authority, gets their grants, and sends the writes that waited, all on connections that have only their first window.
That those share the joins' connections is a guess. It was not traced, and nothing was tried.

With seed 45 three of the four largest homes were in the west, whose 13 machines for clients were too few: one was 95% busy, and its tunnel nearly full. That probably made the west's p99 of up to 3 s before the switch, and so the calm figure.
It does not excuse the switch, where the east was slowest. Divide the clients' machines by the seed's sites.

**`avalanche.toml`** ([report](avalanche-100-12b4e52e.txt)) had a p99 of 422 ms around the switch and a median of 114, against targets of 250 and 100. 0.4.0 had 620 and 299, and 0.3.0 had 282 and 99, on 90 machines.
Its tails' lag was 712 ms, where 0.4.0 had 192. All its tails are full, and those now get only the time that is left, and are not spread: the largest home sent 1.6% of its segments again, five times as many as before. That was not traced either.

## With the switch traced

The questions: a scaled copy on one machine showed where a join's time goes at the switch, but not with 60,000 readers on one home, or with links that fill. Do the mends bring the worst seed under 400 ms? And does `avalanche.toml`'s lag come back?
The west has 20 machines for clients instead of 13, which makes 107 with 452 cores, and the build has link-time optimization.

One seed had been a good draw before. So the last question is whether the release itself holds on the other seed that missed, and on the scenario's own, which nobody has played.

The first two runs were of `8139a238` with [group commit](../decisions/group-commit.md) and [K580's mend](../decisions/giving-way-to-joins.md), just before those landed, with a profiler and each join logged. The others were of `1e763fee`, on a second set of machines.

| `full-house.toml` | Budget | [Seed 45](full-house-107-seed-45.txt) | [31](full-house-107-seed-31.txt) | [43](full-house-107-seed-43.txt) |
|---|---|---|---|---|
| Join p99 around the switch, ms | 400 | 286, was 594 | 262 | 246, was 437 |
| The slowest such join | | 453 | 392 | 299 |
| Handoff, s | 40 | 38.6 | **40.5** | **84.7** |
| Calm again, s | 5 | 3.6 | 3.3 | **6.8** |

Every gate and every other budget held. These runs give only the joint gain of [the switch's mends](../decisions/a-switch-hop-by-hop.md), [the quicker start](../decisions/a-quick-start-and-an-even-copy.md), group commit, link-time optimization and seven more machines for clients.

With seed 43, one of the target's machines lost 45% of its time to its host. A handoff ends only when all three replicas have applied the copy, so that is the likely cause of both misses. It was not traced, and the run was not repeated.

**`avalanche.toml`** ([report](avalanche-107-seed-44.txt)) has its lag back at 177 ms. Its p99 around the switch is 376 and its median 105, so both still miss. Of its 15 slowest joins, 13 were at homes with a replica on one machine, which ran 19 processes and was 91% busy.

## What gives way at four times the audience

By extrapolation from these runs. None was made at that size.

| In order | Now | Then |
|---|---|---|
| Stating readers at a switch | 4,096 for each round trip, so over a second for the largest home's tails | Five seconds, near the 8 s that a feed keeps |
| The one replica with the largest home's trunk | 1.1 cores, and up to 29 MB/s | Its link is full if returns and fronts grow in step |
| The authority's links, with one replica down | Up to 71 MB/s of 100 | Full: trunks carry more circles, and returns and spot checks grow with the readers |

Fronts and clients only need more machines. A front's memory followed its readers, to 588 MiB, and the new authority's levelled near 1.75 GiB during the rush.

All of this took 470 core-hours.
