# K1944: a mass rescue takes a group from its healthy successor

**Open.** Found by a tester, a model, at `04d538eb`, in three runs of three. It came with rescues that stay signed through a handoff: `d4c57eb7` refuses.

1. The owner of a group at A signs a rescue ahead for the standby B.
2. B is cut from all but the witness, which is also a member's home. The owner hands the group to C, and A is switched off.
3. B's operator runs `server reopen --from A`.

B learns of the handoff, and rescues all the same. C stands down, and all that it saved is declared lost: 32 to 43 receipts. C keeps a stopped copy.

**Likely cause,** by reading: `rescue_all` picks the groups at that server once, before it asks anyone. It should pass over one whose chain then shows another server.

**Expected failure.** `two_of_three::a_rescue_of_one_servers_groups_leaves_those_that_it_has_handed_on`.
