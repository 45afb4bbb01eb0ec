# K58: A home ends a tail that should stay open

**Open. No fix has been tried.** Found by the tester of the record, a model, with their checker.

## How it shows

A released group takes 8 s to be activated. The tail through a home is ended and must be opened again, where the protocol says that it stays
open. No commit is missed.

## Cause

The target lets a trunk's subscription wait 5 s for an arriving group, and then ends it with `Renew` (`authority/src/trunks.rs`).

## Expected failures

- `a_tail_through_a_home_stays_open_while_a_target_takes_long_to_activate`, in `crates/server/tests/known/stranded_groups.rs`

Also run once with the trigger left out. After a wait of 2 s the tail goes on.
