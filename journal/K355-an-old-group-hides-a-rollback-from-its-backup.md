# K355: a backup still follows a rollback in a group that has had 64 runs

**Open.** A second reader, a model, found it in the mend of [K320](K320-a-backup-followed-a-rollback.md), and showed it in a test.

**How it shows.** A group has been written to under 64 starts of replicas, at any time in its life. Its server is stopped for a snapshot, and started again. A circle is made, and `backup` runs. The disks go back
to the snapshot, and the server takes one more write. The next `backup` drops the circle, of which it had the only copy. With 3 earlier starts it is refused.

**Cause.** `Ancestry::misses` excuses any run that it lacks once its list is full, since that run may have been dropped. The list never shrinks. So K320's "64 starts between two backups" was really 64 in all.

**A mend to try.** A dropped run began before the oldest that is kept, and runs say at which count they began. That count starts afresh at a handoff, which the comparison must allow for.

**A wrong start.** With no write after the rollback, the log's time is still behind the backup's, which refuses it for that reason.

**Test.** `a_server_that_has_gone_back_takes_no_circle_of_an_old_group_out_of_its_backup`, in `server/backups_taken.rs`, is an expected failure. The one after it is the same story with 3 starts.
