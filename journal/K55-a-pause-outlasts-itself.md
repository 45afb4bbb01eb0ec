# K55: Direct joins do not recover from a pause

**Open. No fix has been tried.** Found in the lab's runs, and again by a tester, a model, with their script `older/02`.

## How it shows

Twenty direct joins a second take 60% of the leader's link. The server is paused for 12 s. Of the 200 joins that begin 30 to 40 s after it
goes on, all fail. They are met by 2,381 handshakes in those 10 s, where 200 do in calm.

## Cause

A joiner who hears nothing dials all three replicas, and dials again, so a backlog multiplies the load that keeps it up. In the test the
scarce thing is packets on the simulated link, which drops none. In the script it is a core.

## Expected failures

- `direct_joins_get_in_again_soon_after_a_pause`, in `crates/server/tests/known/crowds.rs`

Also run once with the trigger left out. With no pause none fails. With the pause, all fail at 700, 900 and 1,000 packets a second, and none
at 1,200, 1,500 and 2,000.

No test shows returns through homes after a long pause, or after a retirement. Those were seen only on many machines.
