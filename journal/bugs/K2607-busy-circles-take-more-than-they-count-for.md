# K2607: busy circles take more memory than they count for

**Contained.** Found by a model that tried [each product of two limits](../runs/products-of-limits.md). With 2,000 messages of 1 kB a second over 20,000 circles, replicas of 1 GiB grew from 310 to 1,006 MiB in 40 s, and refused nothing. The run ended before any died.

**Cause, by reading.** Each commit makes a new version of its stream. The last checkpoint and the comparison of replicas each keep an older view, and the footprint counts less than that. A checkpoint also held all changed streams' headers at once.

**Fix.** Headers past 8 MiB are stored as they are encoded. And additions slow to 100 a second at 75% of [the memory](K2605-the-limits-add-up-to-more-than-the-memory.md), and stop at 87%. The same load then peaked at 881 MiB in 80 s, before the stop at 87% was added.

**Cost.** That load got about 150 commits a second through, for all groups of the server together.

**What remains.** The use did not fall once writes slowed, so old views are not the whole cause. The footprint should count what is missing, so that this group is refused before others are slowed. A replica also goes only by its own use, so one that takes no requests is not protected.

**Test.** `additions_trickle_while_a_shortage_is_severe_and_removals_do_not`.
