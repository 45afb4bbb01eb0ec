# K758: the ninth replacement leaves a thief in a group that the user has left

**Fixed.** Found by the tester of limits, a model (the case `limits/22`). `key replace` exits 8, and the stolen key rejoins.

**Cause.** The fold takes eight certificates of a former member, and then keeps the last key valid.

**Fix.** The fold takes every certificate of a former member. The authority admits 16 an hour, the free allowance, and no quota beyond it. A 17th fails aloud, and the home brings it within the hour. Commands of format 4 replay with the old limit.

Closing the row after eight lost: the thief may hold the ninth key, so a return would need the phrase and a new kind of join. Any fixed count fails open or locks out.
The cost is that a banned user can add 16 commits an hour. Every earlier stream is still valid, so the format stays.

TypeScript took a certificate that was refused for its rate as told. It now excuses a quota only after the key is taken.

**Tests.** `a_ninth_replacement_holds_in_a_group_that_the_user_has_left` in `crates/guildhall/tests/cli/stolen_devices.rs`, and the rate in both libraries. Two tests that asserted the limit of eight were rewritten. The case passes.
