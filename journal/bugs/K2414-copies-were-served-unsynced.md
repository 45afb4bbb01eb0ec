# K2414: copies were served without being synced

**Fixed.** Found by the tester of records, a model.

**How it showed.** Replicas on fresh copies of their files gave receipts after `confirm copies`. A power cut then left empty files at all three.

**Cause.** `cp` and `tar` sync nothing, and a replica synced only what it wrote.

**Fix.** A replica whose log is a copy syncs every file of that log and its store before it answers anyone.

**Test.** `rollbacks::copies_that_nobody_has_synced_outlast_a_power_cut_once_they_are_served`.

**Cost.** Such a start waits for the copy to reach the disk. A store that was copied without its log shows no sign of that, and is not synced.
