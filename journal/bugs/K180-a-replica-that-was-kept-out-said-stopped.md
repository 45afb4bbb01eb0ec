# K180: a replica that was kept out said that a healthy group is stopped

**Fixed.** Found by the tester of the disks' third fixes, a model, on real processes, with a control that passed.

**How it showed.** One replica started on the disk of a trial of a backup, and was kept out. The other two went on. Yet 60 of 180 sends, reads and joins were told that the group is stopped, and that trying again will not help.

**Cause.** `Stopped` was answered from the local view, before any word from a quorum. The trial's checkpoint held the group.

**Fix.** A replica confirms its view with a quorum, and looks again, before it says so (`authority/src/local_tenure.rs`). One that cannot is unavailable, and the caller tries another.
By reading, `UnknownGroup` already waited for a quorum, and a redirect carries signed records. Testing only whether the gate is open would have left out a replica that is cut off.

**Test.** `wrong_directories::a_replica_that_is_kept_out_tells_nobody_that_their_group_is_stopped`, seen to fail without the fix.

**Cost.** One round between replicas for each request to a stopped group. A server with no quorum says that it is unavailable, also of a stopped group.
