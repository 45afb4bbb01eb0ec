# K1071: a restart hid a standby's hole

**Fixed.** Found by the tester of the operator's tools, a model, on real processes.

**How it showed.** After all three replicas of a standby with a lost block were restarted, `status` passed. A rescue then listed no missing texts, and joins, history and audits failed for good.

**Cause.** The list of damaged values is in memory, and was first filled ten minutes after a start. A rescue skips its search while that list is empty.

**Fix.** A start lists the holes before anything else runs. That reads the store's index, and no file.

**Test.** `damaged_standbys::a_rescue_lists_the_texts_that_a_standby_lost_before_its_restart`. Its first version passed without the fix. It fails once the block is old, and a checkpoint lies between it and the restart.
