# K320: a backup followed a rollback, and erased the only copy

**Fixed**, at the third try: see "The lineage". Found by a model that followed the manual on real processes.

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

An account never goes. A tenure goes only once the directory has a later one, or another branch. Circles were at first judged by each tenure's [runs](../decisions/erasing-former-copies.md), which
said nothing after 64 starts ([K355](K355-an-old-group-hides-a-rollback-from-its-backup.md)), or of data from 0.4.0. Reproducing that showed a third way: a renewal of the tenure after the rollback excused everything, and by the same rule so did a handoff.

## The lineage

Runs are bounded because they travel to other servers, and they leave with their group. But the question is about one log, and the answer never leaves its server.

| Option, weighed on paper | Verdict |
|---|---|
| Refuse whenever the runs say nothing and a circle is gone | Fails the nightly backup of every upgraded server at its first erased circle, and still cannot see past a handoff |
| Keep each erased circle's id | Grows with use, and keeps a trace of what was to be erased |
| Commit a mark for each cut | Exact, but a backup then needs a write, which a server with failing disks cannot give |
| **Count each process's writes in the log's state, for good** | Built, as `machine/src/lineage.rs`. The new view must have at least the old one's count for each process. |

It costs 16 bytes in each checkpoint for each start of a replica that went on to write. Data with no counts is named by a hash of all its heads, which becomes the first row at its first command.

Memory that goes back with the disks keeps its processes, whose counts can catch up. That is caught only by a stream that is shorter or does not link, as before.
Logs are backed up side by side, so one that has lost nothing may be brought up to date while another is refused.

**Tests.** In `server/backups_taken.rs`: `no_number_of_starts_hides_a_rollback_from_a_backup` and `no_renewal_or_handoff_hides_a_rollback_from_a_backup`, which both failed before, and those around them.
In `machine`: `data_of_an_earlier_format_shows_a_lost_circle_from_an_erased_one`.

## A rollback with memory

**Fixed.** The server alone cannot tell: with disks and memory put back, it is in a state that it was really in. But the backup is outside the snapshot. It has a row of its own in the lineage, and each cut first commits a command
under that name. The server does so only while the row has all that the backup has seen, so no retry can catch it up.

A cut waits at most 1 s for that commit, and goes on without it, since a server with failing disks needs its backup most. A copy of a backup's directory shares its row.

**Cost.** One commit for each cut that has anything new, and 16 bytes for each directory.

**Test.** `no_process_that_goes_back_with_its_disks_hides_that_from_a_backup`. It replaces the expected failure in `lineage.rs`, which asked the counts alone for what they cannot give.
