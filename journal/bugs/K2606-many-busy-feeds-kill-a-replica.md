# K2606: five readers of many busy channels killed replicas

**Fixed.** Found by a model that tried [each product of two limits](../runs/products-of-limits.md). Five readers followed 300 channels in full, while 900 messages of 30 kB were written a second. Two replicas of 1 GiB aborted within 20 s, although [K2601](K2601-long-messages-in-many-streams-kill-replicas.md) was fixed.

**Cause, by reading.** Each feed keeps 8 s or 8 MiB of batches, their frames, and eight backfills. Nothing counted all feeds together.

**Fix.** All feeds of a process keep 1/64 of its memory, at least 16 MiB, and as much of backfills. The oldest go first. The same load then peaks at 868 MiB on the replica with the trunk, and 463 on the others. That is still more than these limits explain, and the rest was not traced.

**Cost.** Past 2 MB a second for each GiB, a reader who is behind is served from history sooner.

**Test.** `a_homes_feeds_together_keep_only_so_much_and_a_reader_who_is_behind_misses_nothing`.
