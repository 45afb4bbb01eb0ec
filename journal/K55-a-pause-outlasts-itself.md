# K55: Direct joins do not recover from a pause

**Fixed on a simulated link. Not shown fixed on a full core.** Found in the lab's runs, and again by a tester, a model, with their script `older/02`.

## How it shows

Twenty direct joins a second take 60% of the leader's link. The server is paused for 12 s. Of the 200 joins that begin 30 to 40 s after it
goes on, all fail. They are met by 2,381 handshakes in those 10 s, where 200 do in calm.

## Cause

A joiner who hears nothing dials all three replicas, and dials again, so a backlog multiplies the load that keeps it up. In the test the
scarce thing is packets on the simulated link, which drops none. In the script it is a core.

A joiner has no chain, so it begins with a search. Each round gave up after 2, 4 or 8 s and closed its three connections, open or not.

## Fix

A Rust client with no home and no chain keeps the connections of a source that was silent, and the next round goes on with them. It keeps those of one source at a time, so a link
with several hints that are all silent is dialled as before. Since [K182](K182-a-joiner-keeps-dead-handshakes.md), each round dials one replica anew. The TypeScript client is unchanged: by reading, its search already asks one replica in a round, which is the third row below.

| Option | Simulated: joins that miss, of 200 | Their handshakes | `older/02` at 160 joins a second: connections for 11,040 joins |
|---|---|---|---|
| As before | 200 | 2,382 | 23,732 |
| **Keep the connections** | 0 | 200 | 16,142 |
| Ask one replica in a round | 0 | 200 | 13,997 |
| Ask the next replica only after silence, in the search | 33 | 569 | |
| The same, in requests too | 0 | 541 | |
| No time limit for the only source | 0 | 200 | |
| The last two together | 0 | 200 | 14,890 |

Asking fewer replicas, or later, would make a join that meets one paused replica wait about 2 s, where it now waits 0.35 s. In the script the backlog was gone about 8 s after the pause, and 16 s without the fix.
Each figure is from one run.

**Cost.** After a join that failed in silence, up to three connections stay until they fail, fall idle or the group is dropped.

**Test.** `overload::direct_joins_get_in_again_soon_after_a_pause`, seen to fail first.

## What is not shown

The machine was busy with other work. The script's own rate of 800 was void. At 400 and 500 joins did not recover with any option that was run, although the fix cut the connections by a quarter or more.
But the control at 400, with no pause, broke down as well, so the load did not fit the core that it got. Under that lasting overload only about a tenth of the joins got in, even with one handshake in a round.
So handshakes may not be the only cause on a full core. The script has to be run on an idle machine.

No test shows returns through homes after a long pause, or after a retirement. Those were seen only on many machines.
