# K2149: a join may undo a change of home

**Fixed, in both libraries.** Seen once, in the outside check's `siege` with seed 42. [The trials](../runs/a-newcomers-trials.md) have the run. Only TypeScript was blamed, and Rust had the same code.

**Cause.** To end the turn of a leave that had no answer, a join first read the user's home and wrote it back. That write asked for the turn anew, so it landed also after another device's change.

| Option | Verdict |
|---|---|
| Sign it for the leave's own turn | A `Rehome` ends no turn, so that could still be undone. And the device may have no proof for the home that it reads. |
| **Write nothing** | Chosen. Since [K782](K782-a-late-leave-undoes-a-join.md#across-devices) the join leaves a mark, which outdates every leave with the usual lifetime. |

A leave with a later deadline is sent first, as one in a circle is, and the user then really joins.

**Cost.** A member who has used up their 1,024 kept refusals gets no mark, so their unanswered leave can still land, as after a join on another device.

**Tests.** `a_join_after_a_leave_with_no_answer_commits_nothing_…` and its like in `repeats.test.ts`, both seen to fail.
