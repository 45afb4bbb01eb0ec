# K1411: A promised copy is held for good

**Fixed.** The tester of the operator's tools, a model, showed it on real processes, with a control.

A target dies after its promise, the group goes to a third server, and the target returns from one disk. Purged text was still in its copy after 330 s. `status` names `server reopen`, which changes nothing, and `server drop` is refused.

By reading, `drop_if_abandoned` ignores a chain that has moved on.
The third server's tenure has the copy's own number, so the check for a later tenure missed it too.

**Fix.** The copy goes once the filed chain gives its number to another server, and the group's present server has it on all replicas.

**Test.** `a_restored_target_drops_its_promised_copy_...` in `saved/fuller_copies.rs`, seen to fail first.
