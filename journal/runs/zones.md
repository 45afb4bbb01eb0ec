# Zones, five voters and learners

`scripts/measure-zones`, three runs on an otherwise idle machine with 32 cores of an AMD EPYC, in a release build. Zones are 10 ms apart, and the load is 200 joins and 100 messages a second.
The five stories of faults ran side by side. Every gate held in every run, and no join was left unfinished.

| Event | Longest pause of writes, ms | Longest join, ms |
|---|---|---|
| Each of three zones goes dark in turn | 327, 325, 398 | 1,152, 1,151, 1,158 |
| Five voters lose two, and 20 s later their leader is killed | 386, 382, 393 | 1,695, 1,280, 1,291 |
| Three lose one, and the leader restarts on an old disk | 577, 529, 544 | 1,154, 1,167, 1,029 |
| The leader's disk takes 500 ms for a sync | 1,014, 1,004, 1,018 | 1,327, 1,344, 1,326 |
| Each replica and front restarts in turn, at the authority and the largest home | 61, 64, 50 | 135, 252, 202 |

The slow disk's scenario missed a budget each time. Its pause was within its own, which leaves `recover_s`: the slow replica yields its callers only after 4 s.
In one run of the restarts, the p99 of tails' reconnections was 13.5 s, against 1.3 and 1.6 s. That is not explained.

## What zones cost a join

| Voters | Median, ms | p99, ms |
|---|---|---|
| Three in one site | 19, 20, 20 | 31, 34, 33 |
| Three in three zones | 37, 37, 38 | 53, 51, 55 |
| Five in three zones | 39, 41, 41 | 67, 69, 69 |

## Learners

60,000 members returned within 3 s through 30 homes, to replicas of one core each. The aim was that two learners carry half as many again.

| Replicas | p99 of a return, ms |
|---|---|
| Three voters | 3,923, 3,563, 4,190 |
| With two learners | 6,344, 5,788, 6,510 |

That measured the machine. 20,000 returns a second need about 50 cores for clients and homes, and each learner took one of the 29 that they had.

So the replicas were made the limit: three busy loops shared each one's core, and 24,000 members returned in 4 s. The rate is that count over 4 s and the p99.

| Build | Three voters: p99, ms; returns a second | With two learners | Gain |
|---|---|---|---|
| `c348da2e`, while the host took cores away | 11,249; 1,570 | 2,956; 3,450 | 2.2 |
| With [the log's beat](../decisions/the-logs-pipeline.md) | 7,338; 2,120 | 2,073; 3,950 | 1.9 |
| The same, while the host took cores away | 9,405; 1,790 | 3,869; 3,050 | 1.7 |

**The aim is met**, and was before. A home's requests leave its trunk's replica for any that has 16 fewer under way, so the hash that places the trunk does not bind. Every return was answered.

## The simulation

960 seeds from 100,000 on, with `--focus Rearrange`, had no violation.
