# K332: A home was not told of a group once its members' joins had lost their names

**Fixed.** It was never released. A tester, a model, found it by looking at each match on `Slot` after [hashed names](../decisions/hashed-names.md) added a variant, and showed it in a test.

**How it showed.** A home's only member in a group retracts the name that they joined with, or changes it and a purge covers the join. The group is handed off, and its old server switched off.
The home is restored from before the join. It never learned the group again, so a member who was away could not find it there.

**Cause.** A home files an unknown group only on one of its own users' joins. The authority sent only slots that were `Full`, and theirs was `Stripped`.

**Fix.** It sends the entry of either. A stripped one has the same signature.

**A wrong start.** The first two versions of the test passed without the fix. It fails once the member's device is cut off meanwhile, and the home is asked directly.

**Test.** `a_home_that_has_lost_the_group_is_told_although_its_members_join_has_lost_its_name`, in the server's `telling_homes.rs`.
