# K55: Direct joins do not recover from a pause

[The latest figures](../decisions/a-line-for-each-crowd.md#figures) are newer than this record.

**The pause is fixed, and overload is narrowed**: see [the line before the handshake](../decisions/a-line-before-the-handshake.md). The expected failure now passes, in `server/overload.rs`. Far past capacity goodput still falls,
which no test can show, since simulated work takes no time. `scripts/overload` does: [the latest figures](../decisions/group-commit.md#past-capacity).

One cause can be counted: joiners who wait dial more. Its **expected failure** is `crates/server/tests/known/swamped_servers.rs`, where 400 direct joins open 400 connections in calm, and 857 at four times what the links carry.
The scarce thing there is packets, and the simulated handshake has no line, so that is not the real server's figure. What a waiting caller and a smaller batch cost the processor has no test.

What follows is the earlier record.

**Fixed for a server with room to spare. Open for one that is nearly full.** Found in the lab's runs, and again by a tester, a model, with their script `older/02`.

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

## Still open

On a busy machine the script is void at its own rate of 800, and at 300 its result followed the machine's load. So a copy gave the three replicas a share of processor time in place of a core,
by stopping them whenever they had used it up. These are the joins a second that got in 36 to 48 s after the pause, of 200. Each figure is one run, of release servers.

| Share of a core | No pause | 0.3.0 | With this fix | And with K182's |
|---|---|---|---|---|
| 0.5 | 199 | 199, with the backlog gone after 36 s | 199, after 24 s | 200, after 28 s |
| 0.4 | 199 | 118 | | 174 |
| 0.32 | 199 | 36 | 110, 198, 109 | 68, 126, 61 |

The script's own bar is 100. The server uses all of its share even with no pause, since it batches less when it has room. So how full it was is not known.

The simulated link shows the same. This is how many of 200 joins fail half a minute after the pause:

| Load on the leader's link | 61% | 64% | 68% | 72% | 77% | 83% |
|---|---|---|---|---|---|---|
| With this fix | | 0 | 0 | 6 | 200 | 200 |
| And with K182's | 0 | 56 | 51 | 200 | 200 | 200 |

By reading, the cause is that a joiner who is not answered at once still dials all three replicas. So a late join costs a server more than a prompt one, and a backlog can keep itself up for as long as the load lasts.
The options above that ask fewer replicas would slow every join that meets a paused one.

K182's fix gives back part of the gain. Dialling anew only after a round with no byte from any replica hardly helped: 124 and 76, beside 126 and 61.

**Expected failure.** `direct_joins_that_nearly_fill_a_server_get_in_again_after_a_pause`, in `crates/server/tests/known/full_servers.rs`. It first checks that the load fits with no pause.

No test shows returns through homes after a long pause, or after a retirement. Those were seen only on many machines.
