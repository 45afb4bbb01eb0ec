# K1070: a handoff to a damaged standby erased the only whole copy

**Fixed.** Found by the tester of the operator's tools, a model, on real processes.

**How it showed.** A standby's server was restored from a backup with one changed bit. `standby show` said "whole", the handoff to it succeeded, and the source erased its copy. Up to 64 saved messages were in no file of either server.

**Cause.** A repair asked only fellow replicas. The lag, the promise and the answer that lets a source erase all went by the replicated state, which does not know of a hole.

| Option | Verdict |
|---|---|
| Set the copy aside, and make another | Not built. It needs room for two, and a whole copy's time, for one block. |
| **Ask the source for the block** | Chosen. A text is taken only if it has the hash that the skeleton holds. With no skeleton the block must link to the next one's opening, and each slot that it withholds must name a purge that covers it, or one still to come. |

**Fix.** Each replica fetches such a block from the copy's source, or from a former server that still keeps the group. A replica with known damage shows no lag, gives no promise, and does not tell the source that it holds the group.

**Cost.** A source keeps a released copy for as long as one of the target's replicas has damage in it.

**Not covered.** A lying source can withhold a text of a block that has lost its skeleton too, by naming a purge that never comes. The standby had already lost that text. No test has a lying source here.

**Tests.** In `damaged_standbys`, both seen to fail: `a_handoff_to_a_damaged_standby_loses_nothing` and `a_damaged_standby_is_not_whole_until...`.
