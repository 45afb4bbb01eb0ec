# K703: the authority committed purges that no replay took

Found by the tester of the core, a model (the case `core/01`). No replica could be refilled, no backup made, and the group could not move.

**Cause.** The authority read no slot for a purge whose author was the owner when it arrived, or whose slot was not there yet. If it came from a moderator by its turn, it counted as old, and began their day.
A replay has the slot, and began the day later. Counting less is safe only for a rate of one.

**Fix.** The authority reads the slot for an owner too, and goes on without it only if it is damaged. A slot that is not there yet counts as new. A moderator's purge that still has none is refused.
A copy refuses nothing by a rate, and an audit allows for what 0.5.0 counted: see [the decision](../decisions/rates-in-replays.md).

With the history committed by 0.5.0 and then upgraded, the case's backup, refill and handoff succeed, and so does an audit.

**Cost.** An owner's purge reads one block.

Since K442, a moderator's purge of a slot that is not there yet counts against their day on purpose, since it may be a senior's.

**Tests.** `a_purge_of_what_is_recent_counts_as_old_only_if_it_may_take_a_seniors_text` in `replayed/rates.rs`, and `an_audit_allows_for_a_day_that_was_begun_by_a_purge_of_what_is_recent`. Both failed without the fix, as did 6 of 6 seeds of `Replays`.
