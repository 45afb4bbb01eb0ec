# K1075: a lost ban blocks every write of its moderator

**Open.** A lead of the tester of the operator's tools, a model: `lost --repeat` said "busy" after a restore of an old backup. With a lost ban it is worse. The ban stays undone, and since removals go first, all that moderator's writes fail.
That lasts until the server's time has caught up: two minutes with no witness, or until `confirm-time` if the backup is over 7 days old.

**Cause, by reading.** A restored server goes by its backup's time at first, and refuses a deadline from after the backup as too far off. The client keeps the original bytes until their deadline has passed by that time, since they could still land.

**What failed.** I took the cause to be that a new signing's deadline must follow the last one's, and lifted that bound where the server could not take it. The test failed as before, and the change was dropped. That bound would still have to go.
Signing anew while the original can land would let a ban land twice, perhaps after an unban. So the fix is more likely the server's: a tenure that begins while the time is in doubt could take deadlines up to the time that its clocks claim. That was not tried.

The expected failure is in `known/wrong_clocks.rs`.
