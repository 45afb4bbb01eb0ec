# K50: A refill needs room for the old data and the new

**Open. No fix has been tried.** Found by the tester of the operator's procedures, a model, with their script `operator/07`.

## How it shows

Three disks of 32 MiB hold 18 MB. While one replica is down that is erased, and another 18 MB are written. The replica has not caught up
after two minutes. Emptied, it does.

## Cause

A refill stores all that is new before it drops anything that is old (`replica/src/driver/catch_up.rs`).

## Expected failures

- `a_replica_catches_up_if_what_the_others_hold_fits_its_disk`, in `crates/server/tests/known/lagging_replicas.rs`

Also run once with the trigger left out. Started empty at once, it catches up.
