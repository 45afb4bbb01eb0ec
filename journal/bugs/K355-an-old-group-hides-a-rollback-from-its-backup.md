# K355: a backup still follows a rollback in a group that has had 64 runs

**Fixed**, and the fix below has since made way for [the lineage](K320-a-backup-followed-a-rollback.md#the-lineage). A second reader, a model, found it in the mend of [K320](K320-a-backup-followed-a-rollback.md), and showed it in a test.

**How it shows.** A group has been written to under 64 starts of replicas, at any time in its life. Its server is stopped for a snapshot, and started again. A circle is made, and `backup` runs. The disks go back
to the snapshot, and the server takes one more write. The next `backup` drops the circle, of which it had the only copy. With 3 earlier starts it is refused.

**Cause.** `Ancestry::misses` excuses any run that it lacks once its list is full, since that run may have been dropped. The list never shrinks. So K320's "64 starts between two backups" was really 64 in all.

**Fix.** A missing run is excused only if it began before every run that is kept. The first run after a rollback begins at or before the backup's last, so it always shows one, until 64 more have followed.
Comparing with the oldest run alone would not do, since the count starts afresh at a handoff and can fall. That fall can now refuse an honest backup after both a handoff and 64 starts, which loses nothing.

**A wrong start.** With no write after the rollback, the log's time is still behind the backup's, which refuses it for that reason.

**Test.** `a_server_that_has_gone_back_takes_no_circle_of_an_old_group_out_of_its_backup`, in `server/backups_taken.rs`, failed before the fix. The one after it is the same story with 3 starts.
