# K2185: each new leader wakes a device again

**Fixed.** After a restore, with one replica down, nothing entered the log for 9 s after a push, and the next leader pushed again. Nor could the device ask to be woken once more.

**Cause.** A restored log begins with the second set of commands off, and switching it on needs every replica's answer. So the device's sleep could not end.

**Fix.** A state that has had a sleeper shows that the set was on, and such a log asks nobody. That is safe because every release of format 6 has the set.
A later set needs more: its restore must lay the switch out with the log, or an older replica could meet a command that it lacks. That takes a founding membership in the first checkpoint, and was not built.

**Test.** `wake_ups::a_backup_and_a_refill_…` now changes the leader after the push, and was seen to fail.
