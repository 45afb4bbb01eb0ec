# K66: A home can hold, mute and reorder for longer than was promised

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

A home that only says "wait" holds a write for 16.9 s of its 20, where 0.2.0's test allowed 14.5. One that turns a tail's frames into `Idle`
is not noticed for 50 s, after which the test stops; 0.1.0 took 10. One that passes on the last entry of a request first has two writes
committed in reverse, each with a receipt.

## Cause

The router trusts status frames, which are unsigned, so that an outage brings the authority no crowd. Only a spot check, every 60 to 120 s,
looks past a tail. An entry does not name the one that must come before it.

## Expected failures

- `a_home_cannot_reorder_a_users_writes`, in `crates/server/tests/known/dishonest_homes.rs`
- `a_home_that_says_to_wait_leaves_a_request_time_to_go_direct`, in `crates/server/tests/known/dishonest_homes.rs`
- `a_home_cannot_make_a_busy_stream_look_idle_for_long`, in `crates/server/tests/known/dishonest_homes.rs`
