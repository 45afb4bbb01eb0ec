# K2754: a clean-up left spam in a channel, and said nothing

**Fixed.** A tester, which was a model, found it (`rules7/02`). A moderator who had joined after some spam ran `purge --author` and `clear-raid`. Both exited 0, and the spam stayed in a `since_join` channel.

**Cause.** Only the named stream's floor was looked at, and that gave only a warning.

**Fix.** `Cleared.unseen` names each stream whose floor may hide more, and both commands then exit 8. A stream is not named if all the authors first came after the user, which is the usual case. `unpurged` now also names a circle that holds raiders' texts and that the user only reads. TypeScript has `clearAuthors`, as Rust had.

**Cost.** `clear_raid` reads those circles too. A script that took exit 0 with a warning now gets 8.

**Test.** `a_clean_up_that_cannot_see_all_of_a_channel_says_so_and_fails`, the last of `whole/doors.rs`, and the last of `channels.test.ts`.
