# K580: A full scheduler starves trunks

**Fixed.** Found in the records of `avalanche.toml` [on separate machines](../runs/a-full-house-on-separate-machines.md), whose tails' lag had a p99 of 712 ms, where 0.4.0 had 192.

## The wrong guess

The largest home had sent 1.6% of its segments again, so its link was blamed. Its queue did overflow, [which is mended too](../decisions/giving-way-to-joins.md#full-tails-on-a-narrow-link). But the records name each timed delivery's reader, and so their home.

| The large group, from 38 to 50 s | Median lag, ms | p99 |
|---|---|---|
| The largest home, 80 ms from the authority | 107 | 329 |
| Homes 3, 4, 12, 13, 15, 17, 18, and about a third of the others, in both sites | 162 to 410 | 859 to 1,328 |
| The rest of the first forty | 10 to 146 | 94 to 356 |

The authority's own users are left out. They had a median of 11 ms and a p99 of 2,714, which was not traced.

Nor were there many more bytes. In the same first screens a join's slot has 295 bytes where it had 278, and the near links carried 15.9 GB where they had carried 16.7.

## Cause

A third of the homes is one replica's share. The new authority's leader used 195 to 199% of its two cores from the switch until the rush ended, and its fellows about 160 and 185.
Of that, the live threads had 1.2 cores, the log 0.3, pages 0.25 and applying 0.22. Its machine was also the slower: the same applying took a fellow 0.15.

The sweep woke eight trunks, and the next eight when the scheduler came round to it again. That is meant to give trunks a third of the time. But a full scheduler takes tens of milliseconds for each turn, nearly all of it for others,
so 133 trunks took up to a second. The delay saves little, since a later flush carries the same bytes. 0.4.0 had the same sweep, and its replicas used a sixth less of their cores.
On one quiet machine a join took the two authorities 10.1 to 10.9 and 10.0 to 10.5 ms (`extra/full-trunks.toml`, three void runs each), so the difference between those runs was probably the machines'.

## Fix

A trunk that has waited for a tick goes with the next round, however large that makes it. A feed also no longer searches its ring each time that a batch comes of age, which was 3% of those live threads.

**Cost.** A replica that is full now spends more on flushes, so its joins wait longer. Only a cheaper authority mends that.

**Test.** `a_full_scheduler_keeps_no_trunk_waiting_for_much_over_a_tick`, in `tail/src/sweep.rs`.

## Result

The same seed and layout on new machines, one run each. The later one also has paced full tails, and other changes to the log and the switch. Its leader used 176 to 192% of a core, so it was not quite full.

| | `12b4e52e` | With the fix | Target |
|---|---|---|---|
| Tail lag p99, ms | 712 | 177 | 200 |
| The largest home's segments sent again, % | 1.5 to 1.7 | 0.10 to 0.13 | |
| Join p99 around the switch, ms | 422 | **376** | 250 |
| The rush's median, ms | 114 | **105** | 100 |

This fix's gain by itself is shown only by its test. A copy of `extra/full-trunks.toml` on one quiet machine did not fill the authority, and had a lag p99 of 50 to 51 ms with and without it.
