# K735: `restore` drops the saved time

**Fixed.** Found by the tester of the operator's tools, a model, on real processes: the cases `restore/02` and `restore/06`.

**How it showed.** Restored with two clocks 60 days ahead, a server purged a message that was seconds old, and its time stayed ahead. With right clocks, a message that was written while the time was in doubt was purged after the restore.

**Cause.** `restore` laid the log out with no saved time, which is how a new server believes any clocks. A backup carried the leaps that had ended, as rows for each tenure, and not a doubt that was still open.

**Fix.** A backup's label holds the log's whole `SavedTime`, and the restored log starts from it, as if it had stopped then. The second path, which copied leaps into each tenure, is deleted.
The label has a new version. One of 0.5.0 is read, and its rows become the same leaps and outages again.

Saving only the time would have mended the first case. That was not built, since the second needs the open doubt.

**Cost.** A backup that is over 10 minutes old is treated as an outage of that length, and one over 7 days old needs a witness or `confirm-time`.

**Backups of 0.5.0.** A backup that 0.5.0 took during a doubt does not say so. It was argued that this has no fix: its files are the same as those of a backup that was taken at the time which they show. Counting every old backup as doubtful would guess.

**Tests.** In `wrong_boots`, both seen to lose the message: `a_restored_server_does_not_believe_clocks_that_are_far_ahead` and `what_a_backup_has_from_a_time_in_doubt_does_not_age_by_the_confirmation`. `backup/stored.rs` reads the old label.

## The verdict of a second reader, a model

**The loss is real.** In the case `restore/06`, with 0.5.0 until the backup and 0.6.0 from the restore on, a message that was seconds old expired in two runs of two. With 0.6.0 throughout it stays.

**That the bytes are the same holds. "No fix" is refuted,** since a fix need not tell the two apart by them.

| Fix | Price |
|---|---|
| Give an old label a doubt that is open since time zero, in `saved_time` | After every restore of such a backup, texts outlive their retention by up to one period. That breaks another promise, far more often. |
| Do so only if the checkpoint's file is over ten minutes younger than its label's time, as it is in a doubt | A copy that drops file times pays the price above. Nothing is purged early. |
| Have `restore` ask the operator whether the printed time is when it was taken | One more word |

The second is built, and its price is [K1450](K1450-a-copied-old-backup-purges-late.md). Its test in `cli/released/restores.rs` failed without it. It trusts the clock of the host that took the backup. The backup itself is unchanged by the restore, and still has the text.
