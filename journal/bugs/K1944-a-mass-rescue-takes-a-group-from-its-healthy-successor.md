# K1944: a mass rescue takes a group from its healthy successor

**Fixed.** Found by a tester, a model, at `04d538eb`, in three runs of three. It came with rescues that stay signed through a handoff: `d4c57eb7` refuses.

1. The owner of a group at A signs a rescue ahead for the standby B.
2. B is cut from all but the witness, which is also a member's home. The owner hands the group to C, and A is switched off.
3. B's operator runs `server reopen --from A`.

B learns of the handoff, and rescues all the same. C stands down, and all that it saved is declared lost: 32 to 43 receipts. C keeps a stopped copy.

**Cause.** `rescue_all` picked the groups at that server once, before it asked anyone. An ordinary order had ended with the handoff, and a lasting one does not.

**Fix.** The order counts, at each step, only while the chain ends at the server that the operator has named.

**What stays.** The witness has given its word by then, so C may pause for a few seconds until the rescue is cancelled. And a standby that hears of the handoff from nobody rescues from before it, as it always could. C then stops, and the owner settles.

**Test.** `two_of_three::a_rescue_of_one_servers_groups_leaves_those_that_it_has_handed_on`, which was the expected failure.
