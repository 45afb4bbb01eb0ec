# K728: after a restore, a server of one replica gave receipts

Found by the tester of restores, a model (the case `restore/11`). A backup with a group was restored to one replica, and `server reopen` served the group from one disk.

**Cause.** Founding and handoffs asked whether the server can govern. The third way to begin a tenure did not.

**Fix.** Neither the operator's command, the owner's order nor a loss that the backup had stored begins a tenure there. The group stays held, and `server reopen` says to grow the server to three.

**Test.** `a_backup_on_one_replica_is_reopened_only_once_there_are_three` in `saved/last_copies.rs`, which failed first.
