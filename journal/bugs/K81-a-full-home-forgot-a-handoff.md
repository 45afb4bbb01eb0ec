# K81: a full home said that it had filed a handoff, and forgot it

**Found by** the tester of the record, a model.

**How it showed.** A home's disk was at its reserve for 7 s around a handoff. A minute after the old server's retirement, its members and old links could not find the group.

**Cause.** The home held the new chain in memory, failed to file it, and dropped it after 60 s. The new authority's `Witness` was compared with what was in memory,
so nothing seemed new and the answer was `Done`. A crash before the commit had the same result, and so had a group that was first used through a full home.

**Fix.** `Witness` is compared with what is in the log, so `Done` means filed, and a full home says `Full` and is called again. A chain stays in memory, and is
tried every 10 s, until it is filed. Past 16,384 of them, those of groups that were never filed make way.

**Tests**, seen to fail without the fix, in `crates/server/tests/server/moves.rs`: `a_home_that_is_full_during_a_handoff_files_it_once_it_has_room`, with and
without a crash, and `a_group_that_was_first_used_through_a_full_home_is_not_forgotten_there`.

**Cost.** A `Witness` that overtakes the home's own filing adds one command to its log.

**Script.** The tester's passes, with and without its control.
