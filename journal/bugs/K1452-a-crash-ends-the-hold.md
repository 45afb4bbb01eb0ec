# K1452: a crash ends the hold for a forgotten handoff

**Fixed.** Found with [K1451](K1451-an-interrupted-hold-is-forgotten.md) by a model, on simulated time.

The replica that was shown the chain died after the log had filed it, and before the hold. The other groups were served until a witness showed a tick, or a successor another chain.

| Option | Verdict |
|---|---|
| Hold first, and file afterwards | One slow log would keep the group that is known to have gone in service on two replicas. |
| A mark that is cleared once all logs are held | A crash before the clearing would hold groups again that have been reopened. |
| **Each log counts its alarms** | Built. One command files the chain, holds that log and raises its count. Any replica holds a log whose count is behind another's, and a start does so before it serves. |

The log itself now decides whether the handoff is forgotten. That replaced a confirmed read, and a retry that guessed whether the groups had been reopened meanwhile.

**Test.** `the_hold_for_a_forgotten_handoff_outlasts_the_replica_that_was_told`, which was the expected failure.
