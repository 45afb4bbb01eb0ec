# K1411: A promised copy is held for good

**Open, for lack of time.** The tester of the operator's tools, a model, showed it on real processes, with a control.

A target dies after its promise, the group goes to a third server, and the target returns from one disk. Purged text was still in its copy after 330 s. `status` names `server reopen`, which changes nothing, and `server drop` is refused.

By reading, `drop_if_abandoned` ignores a chain that has moved on.
