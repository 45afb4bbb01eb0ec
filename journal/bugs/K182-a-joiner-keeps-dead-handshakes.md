# K182: A joiner keeps handshakes that have died

**Fixed. Caused by the fix of [K55](K55-a-pause-outlasts-itself.md), `0cd27539`.** Found by the tester of the last fixes, a model.

## How it shows

A server is paused for 16 s, while a join with no home starts every 0.5 s. The connections made meanwhile die silently, as when a NAT or a balancer
loses its state. New ones work. A Rust joiner then gets in later than it did, or not at all. No data is lost.

| On real processes | Joins that exit 3, of 30 | Median wait once the server is back |
|---|---|---|
| Before K55's fix | 2 | 1.6 s |
| With it | 9, in both runs | 5.0 s |
| With it, and the connections alive | 0 | |

## Cause

`consult`, in `crates/client/src/errands.rs`, kept all of a silent source's connections for the next round of the search. A dead handshake looks just like
one that waits at a busy server, so it was kept until its own time limit.

## Fix

Only a new connection tells the two apart. Each round now dials one replica anew, the one that it asks first, and goes on with its handshakes to the others.
K55's measurements had shown that a server recovers under one handshake for each joiner and round, and not under three.

| The tester's script, one run each | Joins that exit 3, of 30 | Median and longest wait once the server is back |
|---|---|---|
| Without this fix | 7 | 4.5 s, 8.5 s |
| With it | 0 | 1.1 s, 5.2 s |
| With it, and the connections alive | 0 | 0.2 s, 0.2 s |

**Cost.** One handshake more in each silent round, so three in a join's 20 s. A server with one address is dialled in each round, as by 0.3.0.
A nearly full server [recovers less well](K55-a-pause-outlasts-itself.md#still-open) from a pause than without this fix, though better than 0.3.0: on a simulated link at up to 61% of its capacity, where it was 68%.
By reading, a joiner waits another round if its connections have died and the replica that it dials anew is down too.

**Tests.** `dead_handshakes::a_joiner_whose_handshakes_died_gets_in_soon_after_a_pause` was the expected failure.
K55's `overload::direct_joins_get_in_again_soon_after_a_pause` still passes, unchanged.
