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

## Learners: a miss

60,000 members returned within 3 s through 30 homes, to replicas of one core each. The aim was that two learners carry half as many again.

| Replicas | p99 of a return, ms |
|---|---|
| Three voters | 3,923, 3,563, 4,190 |
| With two learners | 6,344, 5,788, 6,510 |

It got slower, and the cause was not looked for. Three things to check: whether the authority was the limit at all, since pinning two more cores takes them from the clients and homes;
how evenly homes spread their trunks over five addresses; and that each round of a learner's reads makes the leader ask a quorum, which a voter's does not.

## The simulation

960 seeds from 100,000 on, with `--focus Rearrange`, had no violation.
