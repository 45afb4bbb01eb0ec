# K1222: a former server that erased its copy under 0.5.0 is never called

**Open, and not tried.** Found on real processes by the tester of upgrades, a model.

A group with no witness was handed on under 0.5.0. After the upgrade its old server is restored from before that, and reopened with `--anyway`. It then governs beside its successor, although each could reach the other.

The successor calls the former servers whose addresses its log has kept, and 0.5.0 dropped those once the copy was erased. The chain has only their keys. So this is [K61](K61-a-former-authority-gives-receipts.md) with a successor that cannot call, and shares its expected failure.
