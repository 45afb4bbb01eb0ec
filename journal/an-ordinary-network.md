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
counts. With an optimized build on 32 busy cores, the p99 around the switch was then 194, 312 and 173 ms. On 90 machines the source's users led the slowest joins around the switch in three runs of four. **The mend has not run there.**

## Missed, and not traced

- The handoff takes 1.4 times as long as with large packets, against a target of 1.25. The copy moved 17 MB/s, from replicas whose links were nearly full.
- At 1% loss the copy of `long-haul.toml` took 23 to 42 s in eight runs. In a ninth, with the slower build on eight full cores, it had not ended by the end of the drain, which fails gate 10.
- With large packets the p99 of the rush was 448 ms, where `65ece1e` had 250 to 282 under the older lab. The slow joins came before the switch, during the copy.
- After a pause of 60 s, returning members missed 2,050 deadlines while the authority's replicas sent up to 325 MB/s. Joins were calm again after 15 s.
  The likely cause is that homes no longer hold so long a gap, and pages do not yield to anything.
- After a pause, homes' connections at a replica went from 360 to 1,200 for half a minute, as every pool doubled for its backlog.

## Not tried

A first window of more than ten packets on warmed connections. Memory that the target touches during the notice. Fewer bytes for the group-wide stream,
which every home follows: it would take relays between homes, or readers who skip other people's joins.
