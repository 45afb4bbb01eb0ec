# K722: `reopen --anyway` revives a group that was handed away

**Open.** Found by the tester of limits, a model (the case `limits/07`). The backup is from before a handoff, and no home is elsewhere. The group is reopened, and a member gets a receipt that the true authority lacks.

**Cause.** The copy does not know its successor, and `--anyway` does not wait for that to call. The successor forgets the addresses of a former server when its own replicas all stop.

No fix has been tried yet. The case still fails now that servers compare branches. The expected failure is in `crates/server/tests/known/two_histories.rs`.
