# K1452: a crash ends the hold for a forgotten handoff

**Open.** Found with [K1451](K1451-an-interrupted-hold-is-forgotten.md) by a model, on simulated time.

The replica that was shown the chain dies after the log has filed it, and before the hold. The other groups are served until a witness shows a tick, or a successor another chain.

| Option, none of them built | Verdict |
|---|---|
| Hold first, and file afterwards | One slow log would keep the group that is known to have gone in service on two replicas. |
| File a mark with the chain, on which any leader holds | It looks right, but changes what is stored. |

**Test.** The expected failure `the_hold_for_a_forgotten_handoff_outlasts_the_replica_that_was_told` is in `one_history/rollback_signs.rs`.
