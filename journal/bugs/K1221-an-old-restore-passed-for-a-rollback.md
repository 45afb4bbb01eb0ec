# K1221: a restore under 0.5.0 passed for a rollback

**Fixed** before any release had it. Found on real processes by the tester of upgrades, a model.

A server that was restored under 0.5.0, and had not ticked since, held all its groups when it first met a witness after the upgrade. K341's fix tells a held log from one that never ticked by a mark, which 0.5.0 did not leave.
A log whose checkpoint is of format 4, and that has no tick, now commits that mark before it ticks or judges a tick.

**Cost.** A rollback to a snapshot of 0.5.0 that has no tick is missed, as 0.5.0 missed it. Those disks had had no witness, or one for under 10 s.

**Test.** `a_restore_under_the_release_does_not_pass_for_a_rollback` in `cli/released/restores.rs`, on data that 0.5.0 restored. With the mark taken out, it failed with the group stopped.
