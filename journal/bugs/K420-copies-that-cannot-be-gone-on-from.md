# K420: some copies cannot be gone on from

**Closed.** One lie became [K470](K470-a-silent-source-can-call-a-circle-erased.md). The author of [the standby](../decisions/standby.md), a model, listed these from its code. Each was then reproduced.

| Case | What the test saw |
|---|---|
| A promised copy lacks a purge that it is owed, and its source is lost | No reopening |
| It holds part of its seals, and no release is known | `OtherBranch` |
| A source that lies sends its standby half of a handoff's seals | `OtherBranch` |
| It calls a live circle erased | The circle was gone |
| A rescue during a long catch-up | An effect was kept, and its cause in another stream was not |

**Cause.** A copy took each request as it came, so between two cuts it was in a state that the group never had.

**Fix.** A copy that can be gone on from [folds only whole cuts](../decisions/whole-cuts.md). A standby also checks the two things that its source could say with no member's key: an erased circle must be spent in its own copy,
and a removal from a circle must come in one cut with that user's going from the group.

**Tests.** `machine/src/cuts/tests.rs`, and `a_rescue_at_any_moment_of_a_long_catch_up_keeps_the_cause_of_each_commit`.
