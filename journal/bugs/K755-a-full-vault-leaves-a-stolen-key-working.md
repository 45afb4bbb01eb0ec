# K755: a full vault leaves a stolen key working

**Fixed.** Found by the tester of rules and guards, a model (the case `guards/04`). After ten replacements in 100 groups the vault takes no further group, so the next replacement on a new device misses it.

**Cause.** Each replacement seals every note anew, and the old copies never go.

**Fix.** The recovery key signs a `Relist`, which leaves one note of each group. A home that refuses or evicts a note marks the vault, and the next replacement then fails. See [the decision](../decisions/whole-list-of-groups.md).

Letting any later key replace the notes lost: a key that the home has not heard of yet may be the stolen one. Leaving out what an earlier key has sealed lost too, since a device without the phrase cannot open those.

**Tests.** `replacements_leave_a_vault_room_for_the_next_group` and `a_replacement_says_so_if_the_vault_has_had_no_room_for_a_group`, in `crates/client/tests/client/keys.rs`. The first takes the place of an expected failure
that only merged deposits, which no fix by the phrase could pass. The case passes.

**What stays.** Groups that a thief has made up never answer, so each replacement names them and fails.
