# K56: An outage is noticed late

**Open. No fix has been tried.** Found by a model that read the manual, and in other ways by testers, models too, with their scripts
`record/3`, `older/46`, `47` and `51`.

## How it shows

The replica that has an idle direct tail freezes. The other two save a message, which has not reached the reader 20 s later. Release 0.1.0
took 10 s.

## Cause

An idle tail is promised a frame only every 30 s, so the client takes that much silence for normal.

## Expected failures

- `an_idle_tail_soon_leaves_a_replica_that_freezes`, in `crates/server/tests/known/lost_replicas.rs`

Also run once with the trigger left out. If another replica freezes, the message comes.

No test shows a home's second outage, a read on a dead connection, or a tail that does not return to its home. The first was tried in one
process and did not show: writes took 2.2 s and then 1.7 s. Its suspected cause is a connection's time taken as a round trip, and the
simulated network always reports the true one.
