# K59: Ordinary set-ups fail

**Open. No fix has been tried.** Found by testers, models, with their scripts `operator/11`, `older/31` and `older/32`, and by the
independent check.

## How it shows

Idle replicas with a round trip of 300 ms go through about 20 terms in two minutes, on 3 seeds of 12. A server of one replica that is given
two more, as the program advises, does not start: its log "belongs to another server, log or number of replicas".

## Cause

An idle log forgets the round trip, and so does not lengthen its waits. The number of replicas is part of a log's stamp, and nothing changes
it.

## Expected failures

- `replicas_that_are_300_ms_apart_keep_their_leader`, in `crates/server/tests/known/set_ups.rs`
- `a_server_of_one_replica_keeps_its_accounts_when_two_are_added`, in `crates/server/tests/known/set_ups.rs`

No test shows stock nginx, one balancer for three replicas, or names with only IPv6 addresses.
