# K320: a backup followed a rollback, and erased the only copy

**Narrowed.** What remains is below, and in [K355](K355-an-old-group-hides-a-rollback-from-its-backup.md). Found by a model that followed the manual on real processes.

**How it showed.** A server's disk image was copied block by block. A group was then founded, a circle made and an account registered, and `guildhall backup` ran. The image was put back. A witness showed the
rollback, and the groups were held. The next `backup` into the same directory exited 0, and erased all three from it. The manual promised that it would fail. A nightly job or `--follow` would do this before anyone had looked.

**Cause.** Such a rollback keeps the history's name, and the log's time is soon past the backup's. The only other check was that each stream of the new cut is no shorter. What began after the snapshot has no stream
there, and looked as if it had been erased or handed away.

| Option | Verdict |
|---|---|
| Refuse while a group is held | A server with no witness holds nothing, and one that is reopened no longer does. A restored server must also be able to take a backup. |
| Keep the log's position in the backup, and have the server confirm it | A log that is trimmed no longer knows its earlier terms. |
| Check the server's ticks | Only the first log has any, and only with a witness |
| **Have the new view account for all that the old one held** | Built, as `View::first_loss_since`. It looks only at what differs. |

An account never goes. A tenure goes only once the directory has a later one, or another branch. A circle goes only by erasure, which [the runs](erasing-former-copies.md) count, so a tenure's last run must be covered
by itself, or by the tenure that a loss began here.

**What remains.** After more than 64 starts of a replica between two backups, or if the backup's last commit of a group is from 0.4.0, the runs say nothing. A circle that a rollback took then still passes for erased.
Logs are backed up side by side, so one that has lost nothing may be brought up to date while another is refused.

**Tests.** `a_server_that_has_gone_back_takes_no_group_circle_or_account_out_of_its_backup`, and the one after it for what must still pass, in `server/backups_taken.rs`.
