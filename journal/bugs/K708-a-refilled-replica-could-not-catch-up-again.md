# K708: a replica that was refilled while a name was purged could not catch up again

Found by the tester of the core, a model (the case `core/02`).

**Cause.** The refill was sent a slot that a purge beyond its manifest had stripped, and noted that it awaited that purge. The purge came by the log, whose path never cleared the note.
The next refill judged it by whichever entry came first, and refused an expiry.

**Fix.** A refill takes these notes from the manifest, as it does `owed`, so it equals its fellows. A commit clears those that are due, and a load drops the ones that 0.5.0 has left.
Nothing is judged less: `Owed` checks that each named purge covers its slot.

**Cost.** One byte of manifest for each stream.

**Tests.** `a_replica_that_was_refilled_while_a_topic_was_purged_can_catch_up_again` in `replayed/names.rs` never served without the fix. `a_stored_state_awaits_no_purge_that_has_come` covers the load.
The simulation now compares replicas field by field, and 5 of 6 seeds of `Replays` showed the stale row.
