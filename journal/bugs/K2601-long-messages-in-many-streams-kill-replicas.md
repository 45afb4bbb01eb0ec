# K2601: long messages in many streams killed the replicas

**Fixed.** Found by the tester of limits, a model, with `limits7/02`. Members within their quotas wrote 900 messages of 30 kB a second in 300 channels, and replicas of 1 GiB aborted within 27 s.

**Cause.** Each checkpoint read and rewrote the whole unfinished block of each stream that had changed, up to 3.8 MiB. So checkpoints slowed as blocks filled, and nothing held the writers back meanwhile.

**Fix.** A checkpoint [adds a piece](../decisions/blocks-in-pieces.md). And what is unsaved is counted: long writes get `Busy`, the busiest group's first, and at 3/16 of the memory a log applies no more until its checkpoint is stored. That last step also covers short messages, a follower with a slower disk than its fellows, and a replay.

**Cost.** On a disk that cannot keep up, long writes are refused. A replica whose checkpoint hangs stops applying, and its fellows go on. Until a log has switched on set 3, its blocks are still rewritten whole.

**Tests.** `long_writes_are_refused_while_checkpoints_lag_and_all_else_goes_on` and `saved/pieces.rs` in `server`. The last two of `replica/src/costs/checkpoints.rs`.
