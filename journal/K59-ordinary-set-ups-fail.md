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
- `a_tail_asks_a_reverse_proxy_not_to_hold_it_back`, in `crates/net/tests/loopback/web.rs`

Stock nginx holds an open answer back, so a page behind it gets no snapshot. The third test needs no nginx: it asks for the header `x-accel-buffering: no`. With a stand-in for the listener,
nginx 1.22.1 passed an open answer on with that header, and held it without. Until it is sent, `proxy_buffering off` does the same.

No test shows one balancer for three replicas, or names with only IPv6 addresses.
