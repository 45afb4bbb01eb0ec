# K1451: a lost quorum ends the hold for a forgotten handoff

**Fixed.** A lead from [K1322](K1322-a-member-told-first-and-nothing-was-held.md), which a model found by reading. Another reproduced it on simulated time.

**How it shows.** A reverted server files the chain of a handoff that it has forgotten, and at once loses its quorum for a minute. Its other groups are then served.

**Cause.** The hold follows the filing, and is proposed once. A chain that is filed shows nothing again. [K1452](K1452-a-crash-ends-the-hold.md) is the same with a crash.

**Fix.** Each log's hold is repeated until it is saved, or none of the tenures that it had then still governs. So a replica that returns late stops no reopened group, unless its log had none before.

**Test.** `the_hold_for_a_forgotten_handoff_outlasts_a_lost_quorum` in `one_history/rollback_signs.rs` failed without it.
