# K2457: a returning replica and a backup keep a stopped copy's purged text

**Fixed.** Found by a tester of the operator's tools, a model. A stopped copy loses what its successor purges. A replica that was down meanwhile kept that text, and so did a backup that had been begun before.

**Cause.** No commit of the stream shows those purges. A catch-up copied the list of what is owed, and withheld none of it. A backup ignored the list.

**Fix.** Both pass the list, and that of names, to `Stream::follow_owed`. That covers a standby's purges that were told ahead too. The test is `a_replica_that_was_down_and_a_backup_erase_what_a_stopped_copy_has_lost_meanwhile`.

**What stays.** A replica that 0.7.0 has left in that state has the list already, and keeps the text until the copy goes or it is refilled from empty disks. A backup is mended by its next run.
