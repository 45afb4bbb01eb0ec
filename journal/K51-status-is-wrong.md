# K51: `status` and `/health` are wrong

**Open. No fix has been tried.** Found by the testers of the operator's procedures and of greedy callers, both models, with their scripts
`operator/08`, `operator/12` and `stress/14`.

## How it shows

A replica whose link is slower than the writes says that it serves while it is over 10 s behind.

## Cause

`replica/src/upkeep/apply_lag.rs` compares what is applied with the replica's own last entry, and not with the leader's.

## Expected failures

- `a_replica_whose_link_is_slower_than_the_writes_does_not_say_that_it_serves`, in `crates/server/tests/known/lagging_replicas.rs`

Also run once with the trigger left out. On a link that is fast enough it is never that far behind.

No test asks that a peer which cannot be reached be named.
