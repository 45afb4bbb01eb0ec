# K2147: a standing order reopens a backup beside a rescue

**Open.** Found by a tester, a model, on real processes at `30b6a9b5`. Every server that governs names a witness, and nobody takes a risk.

1. A server is backed up. The one home of its group's members goes down, and the owner then names a standby.
2. The server is lost, and the owner rescues the group on the witness's word.
3. The home returns, and the server is restored. Both are cut off from the standby.
4. `server reopen` goes on by the standing order, and both servers give receipts for as long as the cut lasts.

**Cause.** Neither the backup nor the home knows of the appointment, so [K2142](K2142-a-backup-lacks-the-lease.md)'s rule has no standby to wait for. Any home's answer will do, however old its chain.
The named witness has given its word against this server, but keeps that under an id which the backup lacks. With the home up throughout, the same steps end in `has gone on at`.

**A way, not tried.** The witness knows who has renewed each row. It could tell a held server that it has rows of that server's from after the backup's last tick. Reopening would then take a person's risk.

**Expected failure.** `a_backup_from_before_the_standby_is_not_reopened_on_the_word_of_a_home_that_was_down`, in `known/two_histories.rs`.
