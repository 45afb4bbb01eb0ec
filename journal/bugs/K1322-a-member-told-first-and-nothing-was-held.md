# K1322: a member told of a forgotten handoff first, and nothing was held

**Fixed** before any release had it. Found on real processes by the tester of [K1023's fix](K1023-many-groups-outlast-the-listening.md), a model.

A reverted server was the owner's home, and learnt of its forgotten handoff from her write. Its other group stayed in service, and gave a position a second receipt, in 3 runs of 3. The successor's call changed nothing.
With the successor up from the start it did not show in 3 runs.

**Cause.** Only a chain that was shown to the server as a witness was checked. One that it filed by any other way ended the tenure, and with it the evidence.

**Fix.** The check is in `Replica::file`, which all those ways pass.

**Test.** `a_forgotten_handoff_holds_every_group_when_a_resident_tells_of_it` in `one_history/rollback_signs.rs` failed without it.

The chain is filed before the groups are held. A fault between the two is [K1451 or K1452](K1451-an-interrupted-hold-is-forgotten.md).
