# K44: A replica on a slow link never catches up

**Open. No fix has been tried.** Found by the testers of the core and of the operator's procedures, both models, with their scripts `log/4`
and `operator/13`.

## How it shows

A replica has missed 12 MB, and its link has 8 Mbit/s. After two minutes it has been sent 120 MB, and has not caught up.

## Cause

The leader sends up to three requests of 2 MiB at once, each with a fixed limit of 5 s (`log/src/raft/network.rs`). They share the link, run
out of time together, and are sent again.

## Expected failures

- `a_replica_that_has_missed_12_mb_catches_up_at_8_mbit_a_second`, in `crates/server/tests/known/lagging_replicas.rs`

Also run once with the trigger left out. At 20 Mbit/s it catches up.

No test shows a refill that never ends because purges never pause, which is known only from reading.
