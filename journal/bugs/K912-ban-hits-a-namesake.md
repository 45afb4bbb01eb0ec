# K912: `ban GROUP NAME` bans the namesake of one who has left

**Fixed.** Found by the tester of members' rights, a model.

A spammer joined under a member's name and left. `ban` by that name banned the member, and exited 0.

**Cause.** There were two searches. That of `ban` and `clear-raid --except` read the history only if the roster had no match. That of `purge --author` always did.

**Fix.** Only the thorough one is left. It lists both users, and does nothing.

**Costs.** A ban by name or by the start of a key reads the group-wide history above the user's floor. A whole key reads nothing. A namesake who left before that floor cannot be seen.

**Test.** `a_member_is_not_taken_for_a_namesake_who_has_left`.
