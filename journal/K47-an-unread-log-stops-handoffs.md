# K47: A log that nobody reads stops handoffs and retention

**Open. No fix has been tried.** Found by the testers of other systems' known faults and of greedy callers, both models, with their scripts
`field/2` and `stress/17`.

## How it shows

The pipes that take the source's standard error are full. An owner's `handoff` has not ended after 15 s. The test runs real processes.

## Cause

A line is written by the thread that makes it (`guildhall/src/process.rs`), so the line "handed off" blocks the handoff's driver for good.
Consensus has a thread of its own, so the replica keeps the lead.

## Expected failures

- `handoffs_end_although_nobody_reads_the_sources_log`, in `crates/guildhall/tests/known/unread_logs.rs`

Also run once with the trigger left out. With room in the pipes, all six handoffs end.

No test shows retention stopping once every live thread is blocked, or a stranger's flood of the log.
