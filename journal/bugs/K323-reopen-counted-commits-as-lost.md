# K323: `group reopen` said that commits were lost which were not

**Fixed** before any release had it. Found by a model on real processes.

The command warned that a loss had taken four of the owner's commits, all of which were in the backup. `lost` then listed none.

The copy's time is in whole minutes. Until a stream is shown under the new tenure, each commit from that minute on counts as lost, and the command ended before it saw any. It now takes a snapshot.
The test is `an_owner_who_reopens_a_group_is_not_told_that_commits_in_the_backup_are_lost` in `cli/losses.rs`.
