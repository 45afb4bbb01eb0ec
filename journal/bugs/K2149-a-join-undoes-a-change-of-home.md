# K2149: a join may undo a change of home

**Open, with no expected failure.** Seen once, in the outside check's `siege` with seed 42, and explained only by reading. A TypeScript join that follows an unanswered leave (`endLateLeaves` in `writer.ts`) may undo a change of home that another device makes at that moment. [The trials](../runs/a-newcomers-trials.md) have the run.
