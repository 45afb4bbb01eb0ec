# K173: A simulated liar saw no progress on its links

Found by the simulation's quick set, at seed 4. It is a fault of the simulator, and no program had it.

A follower was still catching up a minute after the faults had ended. The seed passed after an unrelated change, so it could have failed any later run of CI.

## Cause

A leader gives an append up once nothing has moved to or from the follower for 5 s. The wrapper around a dishonest server's network passed on only its calls,
so `Net::progress` was always 0 there. The seed's connections carried 200 kB a second. The log shows the append given up after exactly 5 s, again and again.

Any fix makes the seed another run, so its passing would prove nothing. The count was therefore passed on only from the 55th second. The story was the same up to there,
and the follower caught up at 57 s. The program's own wrapper, `OwnCalls`, passes on every method.

## Fix

The wrapper (`crates/sim/src/dishonest/calls.rs`) passes on all that the simulated wire has: progress, round trips, warming and closing.

## Test

`a_dishonest_servers_follower_catches_up_over_a_slow_connection`, in `crates/sim/src/regressions.rs`, seen to fail without the fix.
