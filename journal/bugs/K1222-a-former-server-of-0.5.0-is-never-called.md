# K1222: a former server that erased its copy under 0.5.0 is never called

**Open, and not tried.** Found on real processes by the tester of upgrades, a model.

A group with no witness was handed on under 0.5.0. After the upgrade its old server is restored from before that, and reopened with `--anyway`. It then governs beside its successor, although each could reach the other.

The successor calls the former servers whose addresses its log has kept, and 0.5.0 dropped those once the copy was erased. The chain has only their keys. So this is [K61](K61-a-former-authority-gives-receipts.md) with a successor that cannot call.

**Tests.** The expected failures are `a_former_server_that_erased_its_copy_under_the_release_revives_no_group` in `cli/released/restores.rs`, and `a_witness_that_speaks_another_version_exposes_a_forgotten_handoff` in `one_history/starts.rs`.
