# K715: two honest servers govern one group

**Fixed.** Found by the tester of handoffs and rescues, a model, in the cases `rescue/01` and `02`. A rescue met a handoff, a change of owner or an amendment that only the old site had. Both servers then gave receipts for good, and `status` passed.

**Cause.** A tenure stood down only for a better chain, and of two that owners have signed neither is better. The owner's client also kept neither a change of owner nor told anyone of it.

**Fix.** [One server stops, and the owner settles](../decisions/rival-branches.md), which has the options and the costs. Clients show each change of owner and amendment to the standby, which can add 2 s to those commands if a server is silent.

**Tests.** `one_history/settlements.rs`, the protocol's `disputes.rs` with vectors for both clients, `cli/standbys.rs`, `stranded.test.ts`, and the simulation's `Partitions`. They use the new calls, so it is the two cases that were seen to fail on 0.5.0.
`rescue/02` now passes with no dispute, since the standby is told. The tests keep the standby from hearing, and so have one.
