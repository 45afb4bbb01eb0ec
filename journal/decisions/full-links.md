# An authority whose link is full

**Problem.** On 1,000 machines, the authority went down when one follower lost power, and stayed down for nine minutes
after that follower was back. Its processes used 3 of their 8 cores. Each machine's tunnel was full, at 45,000 packets
a second each way, and median round trips reached 2.9 s. Three things fed on each other.

1. The dead replica's homes moved to the other two, whose links were nearly full already.
2. The log's calls waited in the same queue. Past 270 ms a leader no longer counts as heard, so every request was refused.
3. After 1.5 s each user went around their home, to all three replicas. A request that had cost a few packets now cost
   three handshakes and many retries.

## A wrong first answer

The first mends were made while the machines were still held, from reading alone. Retries thinned out, a home kept its
follows on one connection, and the tick grew with the number of homes (`629caf2`). A second run looked well for the half
minute that it lasted after the cut.

`scripts/narrow-links` then reproduced the failure on one machine, with the same signs: a full queue, connections rising
from 200 to 4,600, the same two gates, and recovery only after the load.

![Joins at 4,500 packets a second before the mends](full-link-before.svg)

**Those mends made no difference there.** At 4,500 packets a second, 1,989 of 2,601 joins never finished, with or without
them. They had lowered the load before the cut, and had not touched the loop. The reproduction should have come first.

TCP itself gathers writes as a link fills, so the old build lived at 7,000 packets a second, although it would use 11,000
if left alone. The guess that this came from the kernel seeing its own queue, or from BBR, was tested with a router in
between and with Reno. Neither changed much. The real link failed at a far milder shortfall. It had nine times the
connections and 80 ms of delay, which the script cannot add, so its figures give no margin for a real one.

## Options

Each was first forced on by a switch, for one run at 4,500.

| Option | Outcome |
|---|---|
| Nagle's algorithm between servers | Every gate held, join p99 805 ms |
| Ten times the log's waits | Down |
| Users stay with their home for 8 s | Down |
| Both of those | Every gate held, 2,344 ms |
| Nagle and the longer waits | Every gate held, 860 ms |

Nagle's algorithm did best, but always on it costs up to a round trip on every busy link. Turning it on only under
congestion needs a signal. The kernel's round trip takes unsafe code, and a ping's is lengthened by the peer's own
gathering, so both ends would keep each other on. It was not built.

Most of the packets were tails and their acknowledgements, and the log's own calls are never gathered, so they measure the
queue cleanly. What was built follows from that:

- While its calls are slow, a replica pings both peers and takes the quicker answer. Its waits stretch with that. Timing
  only the leader would have made followers put up with a leader whose link alone is full.
- The tick doubles while that round trip is above the quickest ever seen. It replaced the tick by number of homes, which
  cost lag on good networks too.
- A user asks their home whether the authority is slow for everyone, before going around it. Simply waiting longer would have
  slowed every user whose home is cut off. Putting the answer in `Lookup` would have refused ordinary lookups.
- Streams beat at six shared moments. Idle tails had cost the two busier replicas about 1,200 packets a second, and then 660 to 940. One moment for
  each group was tried first, and [showed its hidden circles](../runs/independent-check.md).
- Tails that went direct return to their home. Otherwise one outage left the authority with all of them for good.

Then each was taken out in turn, in one run each of `126a96a`:

| Without | One replica killed, at 3,000 | All paused for 12 s, at 9,000 |
|---|---|---|
| Nothing | Every gate held, join p99 9.1 s | 1 missed deadline |
| The stretched waits | Down | |
| The longer tick | Down | |
| The question to the home | Down | |
| Shared beats and one connection for follows | Held, 9.9 s, with twice the median | |
| Thinned retries | Held, 4.3 s | 390 missed deadlines |

Each has a test on simulated time that fails without it, in `full_links`, `crowding` and `outages`.

## What it costs elsewhere

Nothing that showed on a quiet machine. Alternately with `e99eaf7`, the p99 around the switch in `stampede.toml` had medians of
187 against 202 ms in six runs each, and later 159 against 204 in four. Both differences are within the older build's range.
On a machine whose host took away much of its time, the new build was worse in all three pairs: 6,313 (void), 607 and 2,217
(void) against 1,282 (void), 198 and 239. It also lost more time to the host in each pair, so that proves nothing either way.

## Left

When all three replicas are silent, no home can tell that from being cut off, so every user does go direct. At 130 new users a
second that alone is some 2,400 packets a second at each replica. Counting slow refusals as crowding helped: at 6,500 the
authority came back, with 1,192 missed deadlines, where it had stayed down. It still stays down at 4,500. Sending a user to one
replica instead of three might cut that load to a third, and was not tried.

Homes that left a dead replica move back only as they open new follows. In the second large run it had 342 follows, 15 s or so
after its restart, and the others 7,147 and 4,215.

## Figures before trunks

Seeds 21 to 23 ran on a 32-core AMD EPYC, with commit `436be78` beside `2d5ad10`, which is the build that failed on 1,000
machines. Each run has about 2,000 joins. Every gate held wherever a p99 is given.

| Packets a second | `2d5ad10`: join p99, ms | `436be78`: join p99, ms | `436be78`: tail lag p99, ms | `436be78`: budgets |
|---|---|---|---|---|
| 9,000 | 427, 502, 514 | 196, 204, 221 | 192, 222, 230 | All met |
| 4,500 | **Down: 1,421, 1,470 and 1,508 never finished** | 1,282, 1,383, 1,294 | 591, 551, 597 | **Missed** |
| 3,000 | **Down: 2,011, 2,050 and 2,058 never finished** | 5,316, 4,893, 4,244 | 3,789, 2,270, 1,851 | **Missed** |

![Joins on a link of 4,500 packets a second, with a replica killed at 20 s](full-link.svg)

**A long outage on a narrow link can still keep the authority down.** With all three replicas paused for 12 s instead, 
`436be78` held every gate at 9,000 packets a second, with joins that took up to 35 s. At 6,000, 669 of 2,129 joins never
finished. `2d5ad10` stayed down at both. Those are single runs, of seed 24.

## A backlog of large messages on a narrow link

Seeds 3005801 and 3008699 broke `Live` on `ab2a607`. In both, 30 messages of 24 KiB had just been written, and every member
was fetching them over one link of 2 Mbit/s. The causes differed. Each mend was switched on late in the failing run, so that the trace up to there stayed the same.

**3008699: a gap rode in the snapshot.** The client bounds that part of a gap in slots, so it came to over 700 kB on the live lane. The same user's
next answer, of 702 bytes, waited behind it for 12.2 s, and the one after that missed the time limit. The authority now stops such a page at 64 KiB.

| A snapshot's page stops at, KiB | 1,024 | 600 | 256 | 128 | 64 | 16 |
|---|---|---|---|---|---|---|
| The small answer waits, s | 12.2 | 12.2 | 10.9 | 7.0 | 3.1 | 0.1 |

64 KiB is twice what 128 short messages take, which is the most that a client asks for. A first screen is not cut, since its reader waits for all of it.
Four server tests got their snapshots of a megabyte by asking for a gap. They now ask for the same slots as a first screen, and assert what they did.

**3005801: the router gave up a call whose answer was arriving.** A page of 752 kB, read to check receipts, went direct and waited behind another.
Its first 100 kB came between 69.46 and 70.45 s, but the Rust link reported bytes only at its next look for silence. At 70.46 s the router took the way for stuck,
went back to the home and dropped the call. The link now reports a long answer's first bytes at once, as the TypeScript client always did.
Switched on at 69.2 s, that kept the call, and the snapshot came at 74.97 s. The first guess was that the cut above mends this seed too. It passed, but the page still took 18 of its 20 s.

Each mend has a test that fails without it, in `regressions.rs` and `link.rs`. With both, seeds 3100000 to 3101499 all pass.

**Left.** The cut is for each stream, so a member with a backlog in many can still get 2 MiB in a snapshot. A check of receipts reads every
message between them, and shares the history lane with the gap: in 3008699 the snapshot still took 22 s in all.
