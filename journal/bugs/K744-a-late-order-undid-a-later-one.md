# K744: a late order undid a later one

**Found by** the tester of the core, a model: the case `core/07`. TCP delivered an `unblock` that a cut-off replica had given up, after a later `block`. Another tester showed the same with a user's unblocking, with `unregister` and with `admin account delete`, which took a new account and its vault.

**Cause.** The log carried out whatever reached it, in the order of arrival.

**Fix.** Each ruling, registration and deletion names its place, and is refused if a later order has concerned the same thing. The giver fixes that place, so it also covers a request that waited at a paused replica or in a proxy. See [the decision](../decisions/an-order-has-a-place.md).
A user's ruling is now lifted in the first log first, so that a failed command never leaves one listed that does not hold.

**Orders that change nothing** were at first not committed, and so shut out no earlier one: `unregister` with no account, and a repeated `register` on a full disk. Both now take their place. The first does so only where that user could register, by the policy or a live token, so no stranger writes to a closed home's log.
On a full disk each account has 16 such orders, and all strangers 16 together. After that they are told `Full`. Each has a test in `saved::orders`, seen to fail.

**Tests.** The first two of `saved::orders`, which failed with the check taken out, and `late_orders::an_unblocking_that_its_replica_gets_late_undoes_no_later_block` on real processes.
