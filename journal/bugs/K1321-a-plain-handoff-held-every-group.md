# K1321: a plain handoff held every group

**Fixed** before any release had it. Found on real processes by the tester of [K1023's fix](K1023-many-groups-outlast-the-listening.md), a model.

One replica was 300 ms from its fellows, and a member's program kept showing it the chain. After the third handoff every group of the server was held, although no disk had gone back.

**Cause.** The request had asked the quorum before the release. While it waited, the owner wrote through that replica as her home, which so learnt the new chain in memory.
The request then compared that chain with its own older view, in which the tenure still governed, and took it for a forgotten handoff.

**Fix.** Before it holds anything, the replica asks the quorum again. That view is newer than the chain, so it has any release that this log made. Other requests pay nothing.

**Test.** `a_replica_that_lags_behind_a_handoff_holds_nothing` in `one_history/rollback_signs.rs` failed without that second question, once [K1322](K1322-a-member-told-first-and-nothing-was-held.md) had moved the check.
