# K111: `status` exited 0 while no replica could read its history

**Found by** the second tester of the core, a model, with their script 10.

**Cause.** A fault that all three disks share takes no replica out, and `status` asked only whether each served. A damaged value that no fellow could give was counted like one about to be mended.

**Fix.** `/status` counts those as `unreadable_values`. `guildhall status` names them and exits 3, and does so for disks that fail or hang at all three too. `/health` stays 200: a balancer
would otherwise drop a server that still takes writes. Calling such a replica unfit, as the tester suggested, would have ended all yielding for as long as one block is lost everywhere.

**Cost.** While a block is lost at all three, `status --wait` does not succeed on a replica that has met it.

**Test.** `a_replica_is_not_well_while_no_disk_gives_its_history` in `server/sick_disks.rs`, seen to fail with the old rule. The script passes, with and without its control.
