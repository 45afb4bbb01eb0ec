# K182: A joiner keeps handshakes that have died

**Open. Caused by the fix of [K55](K55-a-pause-outlasts-itself.md), `0cd27539`. No fix has been tried.** Found by the tester of the last fixes, a model.

## How it shows

A server is paused for 16 s, while a join with no home starts every 0.5 s. The connections made meanwhile die silently, as when a NAT or a balancer
loses its state. New ones work. A Rust joiner then gets in later than it did, or not at all. No data is lost.

| On real processes | Joins that exit 3, of 30 | Median wait once the server is back |
|---|---|---|
| Before the fix | 2 | 1.6 s |
| With it | 9, in both runs | 5.0 s |
| With it, and the connections alive | 0 | |

## Cause

By reading, since the commits were not bisected: `consult`, in `crates/client/src/errands.rs`, keeps a silent source's connections for the next round
of the search. A dead handshake looks just like one that waits at a busy server, so it is kept until its own time limit.

K55's fix stays, because the old bug was worse. Joiners who dialled anew in each round kept a server swamped, and in that test all 200 joins failed half a minute after the pause.

## Expected failure

`a_joiner_whose_handshakes_died_gets_in_soon_after_a_pause`, in `crates/server/tests/known/dead_handshakes.rs`. The pause lasts 2 s, and the joiner has 2 s more.

It was also run once with the connections alive, and once with a new connection for each call. The joiner got in both times.
