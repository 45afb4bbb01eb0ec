# K47: nobody read a replica's log, and its groups stood still

**Found by** the testers of field cases and of stress, both models, with the scripts `field/2` and `stress/17`.

**Cause.** Each line was written by the thread that made it. With standard error full, live threads blocked one by one, while consensus went on and kept the lead. And
the HTTP/2 library warned of each stray frame, so a stranger could write 80 MB to the log in 8 s.

**Fix.**
- One thread writes the lines, behind a queue of 8,192 that drops the rest.
- Only the project's own lines are logged. A list of libraries to leave out would miss the next one, and a changed default filter would not hold for `GUILDHALL_LOG=info`.
- The same mistake was in the last words: a panic's report and the final error could block for good, with the replica half alive and its directory locked. The process now ends 2 s after either begins.
- Colour codes no longer depend on which other crates were built with the program.

**Cost.** Lines that are still queued at a SIGKILL or a panic are lost. Dropped lines are not counted.

**Tests.** `cli/serving.rs`: `a_replica_whose_log_nobody_reads_serves_and_stops` and `a_stranger_cannot_write_to_the_log`. Both failed before. No test makes a replica panic with its output blocked.
Both scripts pass with and without their controls.
`known/unread_logs.rs`, `handoffs_end_although_nobody_reads_the_sources_log`, began as this bug's expected failure: the first handoff had not ended after 15 s.
