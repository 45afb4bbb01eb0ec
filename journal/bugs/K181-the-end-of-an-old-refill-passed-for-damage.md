# K181: the end of a refill under 0.1.0 passed for damage

**Fixed.** Found by the tester of the disks' third fixes, a model, on real processes.

**How it showed.** Two replicas of 0.1.0 were stopped at the end of a restore, and upgraded. Each said that its log does not meet the checkpoint, and waited for the other to be whole.

**Cause.** A refill saves the peer's state before it trims the log. The start forgave a checkpoint beyond the log only if the index needed no rewriting, and one of format 1 always does.

**Fix.** It is forgiven whenever an index was read (`log/src/wal/recover.rs`). A log that has none is still damaged.

**Test.** `histories::checkpoints_that_an_earlier_release_saved_beyond_its_logs_are_no_damage`, in the log's tests, seen to fail without the fix.

**Cost.** None. A directory that 0.1.0 refilled, and wrote no more to, still looks like a copy, so `status` may ask for `confirm-copies` ([K6](K6-copies-passed-for-the-disks.md)).
