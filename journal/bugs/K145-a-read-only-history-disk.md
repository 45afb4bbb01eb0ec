# K145: a history disk that goes read-only is never noticed

**Fixed.** Found by the tester of the operator's procedures, a model, on real processes, with a control that passed.

**How it showed.** ext4 under the leader's sealed directory went read-only. Nothing expired, no group could be handed on, an empty replica never filled, and purged text stayed. `status` exited 0 throughout.

**Cause.** Packs are opened for writing too, so the open failed with `EROFS`. Only `EIO` from a read counted as damage, and every other error was only logged. So were the failures of erasing, tidying,
the daily check, stamping and measuring the free space. While the last failed, the bound on what waits in memory was not kept up either.

**Fix.** Any error in reading a block reports it as damaged. The repair reads it again, replaces it, or finds that the disk fails. Each chore notes its last result in `Chores`, and a replica is unfit while one fails.
With each measurement a store's stamps are opened, which writes nothing, so an idle disk is found too.

**Not taken.** Opening packs read-only would have mended three of the four stories and hidden the fault for longer. Counting every failed call of the disk has no point at which the replica is fit again.

**Tests.** `sick_disks.rs`: two more faults in the tests of retention and handoff, `a_history_disk_that_goes_read_only_is_noticed_while_nothing_uses_it`, and `a_replica_that_cannot_erase_purged_text_is_unfit_until_it_has`.

**Cost.** Two opens a second for each log. Text cannot be erased from a read-only disk: it stays until the operator, whom `status` now tells, mends or destroys that.
