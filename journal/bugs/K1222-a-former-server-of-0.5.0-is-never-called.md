# K1222: a former server that erased its copy under 0.5.0 is never called

**The third limit of [two of three](../decisions/two-of-three.md): a server with nobody to ask.** Found on real processes by the tester of upgrades, a model.

A group with no witness was handed on under 0.5.0. After the upgrade its old server is restored from before that, and reopened with `--anyway`. It then governs beside its successor, although each could reach the other.

The successor calls the former servers whose addresses its log has kept, and 0.5.0 dropped those once the copy was erased. The chain has only their keys. So this is [K61](K61-a-former-authority-gives-receipts.md) with a successor that cannot call.

In both tests the server names no witness, and nobody who knows of the handoff can speak to it. In the first the operator also takes the risk in so many words. A home of another wire version can say nothing, and to wait for it would stop every group at each upgrade ([K1025](K1025-the-first-to-upgrade-waits.md)).

**Tests.** The expected failures are `a_former_server_that_erased_its_copy_under_the_release_revives_no_group` in `cli/released/restores.rs`, and `a_witness_that_speaks_another_version_exposes_a_forgotten_handoff` in `one_history/starts.rs`.

## A home of another version

**Fixed after an unclean start.** A second reader had called that half a price. Such a home frees a start only after a clean stop, or at the first start on an earlier release's files, which bear no mark of one. After a crash or a snapshot it counts as silent,
so `status` fails and names `server confirm silence`. The test in `starts.rs` passes.

What stays is the third limit, with the expected failure in `cli/released/restores.rs`: nobody who knows of the handoff has this server's address, and the operator has taken the risk.
