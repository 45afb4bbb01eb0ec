# K82: a home forgot its authority's new addresses

**Found by** the tester of homes, a model.

**How it showed.** An authority moved one replica at a time, and a home followed. 30 s after its last request it dialled the old addresses again, for good.

**Cause.** The directory has a card for each group. A new one was filed only for groups with a tail open, and otherwise lasted as long as the trunk.

**Fix.** Whenever a trunk opens, its card is filed with every group of that server that has other addresses. The directory has an index by server, which is not stored.
One stored card for each server would have changed the checkpoint's format for the same result.

**Test**, seen to fail without the fix: `a_home_keeps_new_addresses_for_all_groups_of_a_server_when_its_trunk_has_closed` in `crates/server/tests/server/moves.rs`.

**A wrong guess.** A home seemed to ignore a newer card that a user hands in. A test of that passed with no change, since the home asks the user's hints once the old addresses fail.

**Cost.** Each opening of a trunk compares the cards of that server's groups. A change of address adds one command for each of them.

**Script.** The tester's passes, also with a tail in another group, and with its control.
