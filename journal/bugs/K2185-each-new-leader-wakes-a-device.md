# K2185: each new leader wakes a device again

**Open, with no expected failure.** After a restore, with one replica down, nothing entered the log for 9 s after a push, and the next leader pushed again. By reading, the restored log has the second set of commands off, and switching it on needs every replica's answer. So the device's sleep cannot end. `wake_ups::a_backup_and_a_refill_…` met it, and now waits for the lead to settle.
