# K2081: a narrow link drops more

**The regression is fixed. `crowded-home.toml` still misses its budgets, and that stays open.**

At `7e3710cc` the link dropped 3% of its packets, and the calm joins' p99 was 0.5 to 1.1 s, where `c348da2e` had 0.3. At `53cb05f9`, on 14 quiet cores, it was far worse: **the home collapsed in three runs of three.**
The link dropped over a third of all that it was offered, joins took 14 s, and `everyone_in` failed.

## Cause

The limit was logged beside the queue's drops. Since [K1983](K1983-tails-lag-on-the-long-haul.md), only eight writes in a row that are 60 ms late show a full link.

1. At most one write in 2 ms was watched. A front wakes its crowd within a few of those, so a burst that overflowed the queue was hardly sampled. In two runs of three the rush began with no limit at all.
2. Writes that are 8 ms late could cut only to half of a rate that was taken from the burst.
3. [K2182](K2182-longer-round-trips-looked-like-a-full-link.md)'s trial gave up a limit that was still falling, and then listened to none of the readers. A model of bursts showed that, and one of the three runs lost its limit so.

Once the queue is full it is too late. New connections take it for a part of their way, and drops look like readers' own loss. The link stayed full with tails at their least rate, so what never waits filled it.

## Fix

Probes are saved up, and spent on one write in eight of a burst. Late writes may cut to half of the mean rate. A limit is not on trial while it falls, and does not grow while a queue forms.

Each row is one build or switch, with new seeds, on an EPYC with no link-time optimization. Runs were cut to 45 or 50 s, but for the third and fourth rows. Runs on part of the cores had other load on the rest. \* marks those in which the host took over 50 s of processor time away.

| | Cores | Packets dropped | Join p99 in calm, ms | Around the switch |
|---|---|---|---|---|
| `53cb05f9` | 14 | 172,089, 172,849, 163,883 | 13,900, 13,949, 14,168 | 14,126, 13,994, 14,925 |
| Late writes alone show a full link, which brings K1983 back | 14 | 0, 5, 565 | 340, 330, 332 | 636, 453, 366 |
| The fix, but the limit grows while a queue forms | 14 | 762\*, 243\* (void), 849\*, 348, 382, 644 | 752, 323, 463, 308, 332, 536 | 393, 648, 1,014, 471, 986, 680 |
| That, and late writes may cut to a twentieth. Not kept. | 18 | 310\* (2 s late, and `everyone_in` failed), 405, 729 | 2,825, 499, 531 | 6,961, 728, 1,234 |
| As the third row | 32 | 406, 372, 330\* | 599, 517, 534 | 303, 560, 671 |
| **The fix** | 32 | 224, 713, 449\* | 314, 451, 409 | 233, 327, 701 |

The first three changes were not timed by themselves. The last has no test, since the model's even load does not show it.

**The wrong guess** was that retransmissions were the missing sign. There were enough signs, and too few were read.

## What stays open

The budgets are 200 ms in calm and 300 around the switch. [The release](../runs/0.7.0-against-0.6.0.md#the-release) had 239 to 403, and 198 to 338. The slowest joins connect in 10 to 55 ms, which is the queue, and take about ten times that in all. So the queue would have to stay under 20 ms.
A limit follows delay, so it comes only after a queue. The first crowd overflows it, and most drops are those. Neither a share of the link that is kept for joins nor a limit on new connections was tried.

**Tests,** in `flow/src/link_rate.rs`. `a_crowd_that_is_woken_at_once_does_not_overflow_a_narrow_link` failed before. `the_first_crowd_on_a_narrow_link_keeps_its_queue_short_too` is an expected failure.
