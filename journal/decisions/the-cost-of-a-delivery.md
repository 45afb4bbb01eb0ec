# The cost of a delivery

**Problem.** In [the full house on separate machines](../runs/a-full-house-on-separate-machines.md), a packet costs about 20 µs at each end. At the largest home, joins had a median of 33 ms and a p99 of 86 to 132,
and 1,000 joins a second added 55 MB/s to the authority's links, though their answers were 6.

[Giving way to joins](giving-way-to-joins.md) has what was changed and measured after this.

## Before and after

`14f34982` with and without these changes, in turn, on 32 quiet EPYC cores. The three scenarios of `scenarios/extra` ran side by side, and held every gate. A home has four threads.

| | Target | Without | With |
|---|---|---|---|
| `deliveries`: the home's µs for each | 8 | 19.4, 19.6, 21.3 | 14.9, 16.0, 16.4 |
| The lab's clients' µs | | 43, 44, 46 | 34, 37, 37 |
| Lag p99, ms | 100 | 113, 116, 124 | **258, 256, 256** |
| `idle-tails`: % of a core | 2 | 6.2, 6.1, 7.2 | 4.7, 4.9, 4.9 |
| The whole process's KiB for each tail | 19 | 24 | 24 |
| `many-trunks`: the authority's MB/s, answers and log included | | 8.2, 8.2, 8.2 | 6.8, 6.7, 6.7 |
| Its processor seconds | | 43, 44, 46 | 42, 45, 44 |
| Lag p99, ms | 500 | 55, 55, 56 | 79, 82, 83 |

So the first four targets are missed, and one of them by more than before, on purpose.

## What each change gains

| Change | By itself |
|---|---|
| A crowd of light tails is spread evenly | In `light_tails.rs`, a join in a message's burst took 77 ms against 11 in calm, and now under 31. Readers who wait get more in one write, which is the gain for each delivery above, and the lag. |
| Joins gather on light trunks | In the full house, joins added 34 MB/s at the start of the rush, where they added 51 to 55. One run each, with other changes between them. |
| A skipped run carries only what a home cannot work out | About 125 bytes in place of 390. Not measured apart from the row above. By arithmetic, 10 MB/s of the full house's 124. |
| Statuses fall on the tick | The idle row. Each had woken a thread by itself. |
| One timer for spot checks; the lab polls only what was woken | 1% of the clients in one run, which is within its noise |

**Why the lag was given up.** 8,000 frames in 100 ms are 160,000 packets a second with their acknowledgements, three times what those machines' links carry, and every join waits behind them.
With the spread, that home's p99 was 62 to 79 ms in the rush's first seconds, and the full house's tail lag p99 was 295 ms against 500.
I also thought of spreading only while users call. But spot checks alone are 130 calls a second at such a front, so only a short benchmark would ever be spared.
A pace that follows the link's queue would give both. It was not built: `TCP_INFO` has only a smoothed round trip, which delayed acknowledgements swamp.

## Why not 8 µs

A C program that only calls `send` with 420 bytes, for 8,000 loopback sockets in turn, takes **8.8 µs** for each, in one run on a busy EPYC. A home's write is half the kernel's.
The rest is cold memory in some twenty layers: the tail 9%, the streams around it 6, TLS 5, the waking 5, the framing 10. Huge pages took 2 to 5% off the home and 6 to 10% off the clients, for 17% more memory, and stay off.
Of a client's frame, the kernel has 20%, verifying 15, hindsight 9, decoding and the shared signature check 9, and the lab's record 3.

## What a reader costs

By the code, in the full house. Each write also brings an acknowledgement.

| Writes a second | Messages | Heads | Idle |
|---|---|---|---|
| Frames | 3.5 to 6, fewer in a larger crowd | 0.23 to 0.29 | |
| Statuses | next to none | they ride with the frames | 0.17 |
| A spot check's request and answer | 0.02 | 0.02 | 0.02 |
| Pings and pongs, after a minute in which the reader sent nothing | 0.03 at most | the same | the same |
| Credit | one for each 512 KiB | | |

A status every 6 s is what finds a frozen server within 10. Spot checks are the one steady cost at the authority that grows with the audience: 2,800 a second for 250,000.

## What is left on the authority's links

By arithmetic, in MB/s, at 1,000 joins a second and 400 homes. None was built.

| What | | What would shrink it |
|---|---|---|
| Messages | 40 | A third kind of subscription, for a home whose only readers of a circle follow heads. That is about half of the pairs at small homes. |
| Ids of joins | 18 | Subtrees, for a home that has no joiner's head within the run. A head that the run overtakes then needs a backfill, which must end where a run does, or its tail never catches up. |
| Full trunks, for 50 full tails | 12 | Letting them give way as pages do |

## A home's memory

With 150 joins and 1 MB of messages a second in 500 circles, a front went from 108 to 168 MiB in 7 minutes, and still rose by about 6 MiB a minute. Its caches allow 192 MiB and were not full, so this neither confirms nor
contradicts [the run in which it levelled off](fronts.md#memory). A second run, meant to tell caches from a leak for each join, was void.
