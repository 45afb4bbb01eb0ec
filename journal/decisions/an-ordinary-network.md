# The rush on an ordinary network

**Problem.** With packets of 1,500 bytes, 0.1% loss and CUBIC, the joins of `avalanche.toml` waited 40 s and its handoff never ended. This page
follows the scenario through the changes, which have entries of their own: [pools](pools.md), [thin answers](thin-answers.md),
[the home's end](the-homes-end.md), [the copy](copy-on-a-real-link.md), [the switch](switch.md), [one crossing](one-crossing.md) and [a far join](a-far-join.md).

One run each, on 90 machines. Every gate held in all but the first two. Each row adds to the one before. A letter marks runs that shared
their machines, and the rest do not compare closely.

| Build | | Join p99 at the switch; of the rush, ms | Tail lag p99, ms | Handoff, s | Peak MB/s at an authority's replica |
|---|---|---|---|---|---|
| `65ece1e` | | no switch; 39,812 | | never | |
| `89c157c`, the pool alone. Void: four records were not collected. | | no switch; 546 | 314 | never | |
| `1dcc17e`, thin answers, the copy's window, the switch's local work | | 686; 526 | 5,070 | 31.7 | 68 to 103 |
| `85fd274`, the routers, and a home's cache fed by batches | a | 939; 595 | 251 | 30.4 | 48 to 82 |
| The same, with five machines being profiled | a | 1,812; 1,340 | 1,340 | 28.5 | |
| One crossing, as it stood on `13f9e01` | a | 624; 437 | 222 | 28.6 | 55 to 87 |
| `1b5f8c6`, with large packets and no loss | | 425; 448 | 109 | 20.4 | 52 to 102 |
| `0a8178e`, the source's own home is warmed. Sockets sampled. One home's machine lost 27% to its host. | b | 3,297; 1,306 | 3,995 | 29.0 | 55 to 81 |
| The same, another seed. The switch fell back to three crossings. | b | 973; 682 | 287 | 29.7 | |
| `b47d1f3`, phases, early stripes, three senders, a commit in one round trip. Sockets sampled. | | 607; 713 | 611 | 28.6 | 51 to 73 |
| The same, with large packets, and off the interrupts' cores | | 288; 163 | 95 | 17.0 | 52 to 102 |
| `feba804`, trunks woken in turn, the pipelined import. Nothing sampled. | c | 449; 301 | 213 | 17.1 | 47 to 95 |
| The same, off the interrupts' cores, two seeds | c | **252, 249; 233, 208** | 158, 144 | 20.6, 16.8 | 48 to 86 |
| The same at 1% loss | c | 726; 507 | 572 | 32.0 | 46 to 68 |
| `ab2a607`, with large packets. The source's leader lost 25% to its host. | | 446; 303 | 115 | 15.0 | 58 to 98 |

The lab changed after the first two rows: its returning members now fetch what they missed. That is a large part of the load.

## Which limit each miss belongs to

**The links.** One machine's tunnel carried 526 Mbit/s at this packet size, in a test of 200 connections. In the run of `1dcc17e` one of the
target's replicas sent that much, and sent 1.2% again where the path loses 0.1%. For three seconds after the switch a third of the joins took 400 to 700 ms.
Thin answers had not lowered the peak, because returning members each read the whole group-wide stream again. With the home's cache, and no profiler, no replica
of an authority sent more than 0.15% again.

**The target's cores.** The next run was slow for 2.5 s after the switch with no such losses, and near homes were slow too. The guess was a storm of
backfills, each signed for one home. A profile of two of the target's replicas says not: signing was 1% of the samples.

| Share of one core | Before the notice | The 1.5 s after the switch | Seconds later |
|---|---|---|---|
| Live threads, which have two cores | 0.2 to 0.4 | 1.1 to 1.4 | 1.1 to 1.5 |
| The tunnel, which has one thread | 0.1 to 0.2 | 0.4 to 0.9 | 0.5 to 0.8 |

The profile is flat. In those 1.5 s the largest item is the kernel giving the process fresh pages, at 7 and 15% of the samples, which may be
particular to these virtual machines. Then come `memmove` at 3%, and the trunk's table of short values at 1 to 2%. So the steady load takes about three quarters of both
limits, and what piles up in a pause drains at a third of the rate at which it came. That is why a pause that is 110 ms shorter was worth more than 110 ms.

**A checkpoint.** In the profiled run the remainder waited 414 ms at the target, with the group frozen. [That is mended](one-crossing.md).

**The source's own users.** In `long-haul.toml` a few joins took 700 to 1,100 ms with either switch, and with no loss too. Listed by home, all were
the source's. Every other home hears of the successor on its trunk. The source's own home had none, so it dialled at the switch and queued in one
slow start. It is now told directly, and warms a link by its count of members, since it has no rate to measure.

| Longest join within 1.1 s of the switch, ms, in three seeds | The source's users | The other homes' |
|---|---|---|
| Before | 680, 1,132, 708 | 268, 226, 348 |
| After | 405, 681, 416 | 280, 767, 376 |

Those ran on machines of eight cores that were 85 to 98% busy, and the second row's build had no link-time optimization. So only the gap between the columns
counts. With an optimized build on 32 busy cores, the p99 around the switch was then 194, 312 and 173 ms. On 90 machines the source's users led the slowest joins around the switch in three runs of four. [What is left of it](a-far-join.md#at-the-switch).

## Two cores that were not two

At `b47d1f3` the slow joins came in spells of 1 to 4 s, and each spell belonged to the third of the homes whose trunk was at one replica. That replica's output sagged and
then caught up, while its process stood at 1.6 cores. The first guess had been the link, which was 85% full.

| Cores at a source's replica, during the copy | |
|---|---|
| Live threads | 1.16 |
| Applying; the log; history | 0.16; 0.13; 0.16 |
| The kernel's workers for the machine's virtual network device | 0.3 |

The last row ran on cores 6 and 7, where the device's interrupts are, and where the lab pins the replica. So the two cores were full. That led to two changes, and they can be told apart
because one build and seed ran both ways on the same machines:

| | Join p99 at the switch; of the rush, ms |
|---|---|
| `b47d1f3`, on the interrupts' cores | 607; 713 |
| [Trunks woken in turn](a-far-join.md#joins-stood-behind-the-flushes) and the other changes up to `feba804`, with nothing sampled, on other machines | 449; 301 |
| And on cores 4 and 5 | 252; 233 |

So about 200 ms of the gain is where the replica runs, and not the product. The earlier runs on 90 machines were pinned by the same rule, so 449 is the figure to set beside their 624.

**The measuring may have made the spells.** They came every 7.7 s, within a second of each listing of the sockets by `ss`. Checkpoints have about the same period, but cost 100 to 200 ms. The runs without
sampling had none. No run changed that alone.

**A host's other guests** spoiled two runs. The report now gives each machine's stolen time, so that such a run can be told from a slow build.

## Still missed

- The handoff took 1.37 and 1.12 times as long as with large packets, on different machines and builds, against a target of 1.25. It waits for [the target's cores](speed-of-a-copy.md).
- With large packets the switch had 288 and 446 ms, against 250. In the first, far homes had [one cold connection](a-far-join.md#at-the-switch). In the second, with that mended, the starved leader took 55 ms to freeze and 130 to release, where others took 9 and 13.
- Commits, a join's answer and the segments have their profiles in [a far join](a-far-join.md) and [thin answers](thin-answers.md).
- `blackout-long.toml` held every gate at `210ffc6`, where a gap's page could wait three time limits at the home. That let a lying home hold a session too long. With one and a half, at `ab2a607`,
  14 visits missed their deadline, on other machines and another seed. Connections rose from 1,773 to 2,914, so the likely cause is users who go direct again. Not tried: patience that lasts while the gap's other pages arrive.
- In `long-tail.toml` one reconnect took 24.6 s, after the retired server was switched off. It was not traced, and the run before had none.
- `fanout.toml` had a tail lag of 786 ms, although [one home alone](fan-out.md) has 180. That home's machine sent 1.7 Gbit/s through its tunnel, and 3.5% again.

## Not tried

Memory that the target touches during the notice. Fewer bytes for the group-wide stream, which every home follows: it would take relays between homes, or readers who skip other people's joins.
