# K722: `reopen --anyway` revives a group that was handed away

**Fixed** where the successor can reach the restored server. Found by the tester of limits, a model (the case `limits/07`). The backup is from before a handoff, and no home is elsewhere. The group is reopened, and a member gets a receipt that the true authority lacks.

**Cause.** The copy does not know its successor, and `--anyway` does not wait for that to call. The successor forgets the addresses of a former server when its own replicas all stop.

**Fix.** The successor goes on polling its former servers, and a reopening [first listens](../decisions/the-start-rule-and-the-lease.md) until 5 s after the start. That wait is the cost.

**Test.** `a_reopening_revives_no_group_that_was_handed_away` in `one_history/starts.rs`, which was the expected failure. The case passes.
