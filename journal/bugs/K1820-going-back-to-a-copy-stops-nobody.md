# K1820: going back to an earlier server's copy did not stop the present server

**Fixed: it is refused unless the owner takes the risk.** Found by a model, while it fenced a handoff's target.

The owner cannot reach the group's server, and runs `group reopen --server` at a former one that still has a copy. If a home answered that one, it went on with no flag. The present server, if it ran and was cut off from both, gave receipts that were lost.

| Option | Verdict, by reasoning |
|---|---|
| Go on if the present server itself answers | It may be cut off a moment later, and the usual case is that it is dead. |
| A lease for every group, from its former servers | A retired server would stop the groups that it once had. |
| **As for a handoff's target** | Chosen. Only the authority and its fenced standby go on unasked. An order that overrules a branch is no different. A settlement is, since that group has forked already. |

Scripts that follow 0.6.0's manual must add `--risk-fork`.

**Test.** `two_of_three::the_owner_goes_back_to_an_earlier_copy_only_if_she_takes_the_risk`, the former expected failure. The search in `tenure/tests/model/loss.rs` has the rule.
