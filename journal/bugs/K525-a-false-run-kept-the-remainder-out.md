# K525: a false run in the backlog kept the true remainder out

**Fixed** before any release. `a_false_run_in_the_backlog_does_not_keep_the_true_remainder_out` tests it.

Two of the first 1,300 new seeds after [whole cuts](../decisions/whole-cuts.md) left a group with no authority (31,000,275 and 31,001,214, on `2818d805`).
A lying source sent a promised copy a run that links and would not fold: an early expiry. That had been refused at once. Now it waited in the backlog for its cut.
The source then released the group and sent the true remainder, whose heads never matched. A backlog was dropped only when it was folded, so this one stayed for good.

| Option | Verdict |
|---|---|
| Call it a source that throws its group away, which any source can | One bad request would still cost a declared loss, where it had cost nothing. |
| Drop the backlog at every refusal | An honest source's seals can overtake its remainder, and it has released the group on what the backlog holds. |
| Drop it when a run does not link to it, or the final heads are not its own | Chosen. No honest source causes either. The source asks what is held, and sends the rest again. |

The simulation's rule was stale too. It took a yes to the false run for an import, which now says only that the run links.
Half of those lies now come with their own final heads, so that the target must fold them, and it must not answer that it is ready.
