# K2187: joins on a long haul are slower

**The main cause was [the log's beat](../decisions/the-logs-pipeline.md), and is fixed. The rest is open:** in [the release's comparison](../runs/0.7.0-against-0.6.0.md#the-release) the median is still 3 to 15% longer, the pause of writes 20 ms, and other scenarios are slower too. That was not traced, so no counted test can show it.

Beside 2,000 commits a second, a join waited for a beat of 4 or 8 ms.

`long-haul.toml` was cut to 26 s, over real packets with no loss, on 18 cores of an EPYC with no link-time optimization, and other load on the rest. The last three columns are switches of `53cb05f9`, with the same three seeds.

| Medians in ms | 0.6.0 | On the beat | No beat | **Joins leave at once** |
|---|---|---|---|---|
| A join from the authority's site, before the handoff | 10.1, 11.0, 9.6 | 15.9, 15.4, 13.8 | 11.7, 11.2, 10.4 | 12.4, 12.3, 10.6 |
| The same after it | 12.6, 12.1, 11.9 | 17.1, 14.7, 13.4 | 13.0, 12.1, 11.1 | 12.8, 12.2, 11.2 |
| In the log | | 9.2, 8.5, 7.0 | 4.8, 4.6, 4.2 | 5.0, 5.0, 4.2 |
| Checking signatures; building the answer | | 0.3; 0.3 | 0.3; 0.3 | 0.3; 0.3 |
| Batches a second, of all replicas | | 389, 416, 479 | 863, 883, 908 | 479, 493, 534 |
| The authorities' processor time, s | 126, 128, 123 | 101, 92, 91 | 129, 127, 125 | 105, 105, 100 |
| Join p99 around the switch | 120, 114, 116 | 148, 137, 137 | 175, 119, 174 | 171, 116, 174 |

**Fix.** A join of the group leaves at once, and takes along what waits. From 320 joins a second at a replica they keep to the beat, since they are then the rush. A join of a circle alone always does, or others' waits would show it.

**Cost.** With 150 joins a second beside the 2,000 commits, 4 to 14% more processor time, which leaves 17 to 19% less than 0.6.0. Commits with no joins take the same path as before.

**The p99 around the switch was not the beat's.** It is about the fourth slowest of 300 joins. In the 300 ms after the switch a few joins from the old authority's site take two round trips, about 175 ms, so the figure is either that or about 120.
Of the six slowest, 0.6.0 had 2, 2 and 1 such joins, and the nine runs of the new build had 0 to 6. They made one attempt. A new trunk's small window is a guess, and nothing was changed. There is no expected failure, since the simulated network has no windows.

Half of this scenario's joins cross 80 ms. So its median is one of the slowest near joins, and moves more than a typical one.

**Test.** `pressing_writes_wait_for_no_beat_unless_they_are_the_rush`, in `log/tests/log/rounds.rs`. No test shows that the server marks its joins so.
