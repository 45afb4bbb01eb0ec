# K752: a replica started empty after an interrupted restore

**Found by** the tester of restores, a model: the case `restore/12`.

**Cause.** The file `restoring` was made only after the whole backup had been read.

**Fix.** It is made first, and removed if the backup is refused. It stays if an earlier try had left it.

**Test.** `whole_backups::a_restore_that_is_cut_short_while_it_reads_starts_no_replica`.
