# Opening night

## The question

`opening-night.toml` has a million tails, 3,000 replicas and links of up to 220 ms. One machine of 32 cores plays a hundredth of its traffic, and is full at that. So it cannot say:

1. Where a join's time goes at the whole size, phase by phase, and how far that is from what the links allow.
2. Which machine, link or thread gives way first under 2,000 joins and 10,000 returns a second, and when the provider goes dark.

Both depend on the size: on the largest home's 270,000 readers, and on an authority with a thousand callers. The smallest set that plays it is about 180 machines of eight cores ([the layout](../decisions/a-lab-for-opening-night.md)).

The first try was void before time zero, so a quarter of it is played next, on 56 machines. The question is the second one above, for the links: one machine has neither their loss nor their width.

## Method

Virtual machines of eight cores and 32 GB, which differ in speed by up to a factor of two, and whose hosts took up to 59% of their time. Traffic went through tunnels in user space, which carry about 100 MB/s and use the machines' own cores.
Packets were of 1,500 bytes, with only CUBIC, and links had the scenario's delay and loss. Within a site there was under 2 ms, where the scenario has 2 and 4. The users of `europe` and `provider` shared one zone. The builds had no link-time optimization.

**The limit of a join** is counted as its round trips alone: three of 40 ms to the home, for TCP, TLS and the request, and one from there to the authority. That is 120 to 340 ms. It leaves out slow start, lost packets and all processor time.

## The whole, at `c348da2e`: void

183 machines, seed 3101, 278 core-hours. It never reached time zero.

| Step | Took | What was seen |
|---|---|---|
| Build the large group | 327 s, and 430 on the slowest machine | 12 GB of disk. A replica then held 5.4 GB. |
| Copy it to the standby | 296 s | The target's leader was half idle. It wrote 26 MB/s. |
| Start the servers | 266 s | [The largest home's fronts never started](../bugs/K2180-fronts-of-a-large-home-never-start.md), until they were woken in turn |
| Idle, with all 3,000 replicas up | | A machine with 50 small replicas used two cores, and sent 1.8 MB/s |
| Bring members online | Gave up after 30 s | The lab read pages of 1,024 slots to find the heads that returning members hold. It did so directly, over far phones' links, which carry about 100 kB/s. It now reads 16. |

## A quarter, at `c348da2e`

`extra/opening-night-quarter.toml` on 56 machines, seed 3102, 61 core-hours, with K2180's mend. The users' delay and loss began at 6 to 9 s, and ended after the drain. **The p99 around the switch was 4,053 ms**, against a limit of 340.
[The report](opening-night-quarter-c348da2e.txt) and [the tables](opening-night-quarter-c348da2e.md) have all figures.

Gates failed. Those of `saved`, `atomic` and `no_gaps` all came after the provider's servers had been restarted, and their examples show the lab taking a position for an index: it missed a jump that a light tail brings as a notice. `tests/scenarios/jump.toml` has that now. `everyone_in` and `paging` failed truly, by deadlines.

| Who was last | Why |
|---|---|
| Returns from 15 to 28 s, at every large home: 13 to 20 s | Waiting. The fronts sent 3.5 of their later 21 MB/s, and machines were half idle. The users' round trips had just risen, which the estimate of a link's rate probably took for a queue (K2182). About 40,000 tails went direct, and stayed. |
| The old authority's own users, at the switch: 2 to 6 s | More work. Those direct callers shared its one front, on the busiest machine. |
| Every join while the provider was dark: one second more | Waiting for a dead server that the link names as a hint (K2181) |
| The dark home's users: 20 to 46 s | The fault. They wait for their home, and then stand in line at the authority. |
| At other homes, the slowest 1%: 1 to 2 s | Lost packets, in the handshake above all |

No machine was short of disk. The authority's were half idle, with 14,000 connections each. The machines that ran 50 small replicas were full.

## The whole, at `889dc763`

The questions are the two above. The quarter cannot show the authority's links and cores at the whole rate, or ten million members in compact rosters. The small servers get seven more machines, since theirs were full.

## A quarter again

The whole collapsed before its switch, so it shows nothing of the mends for the switch, the dark provider and the lab's jumps. Do the gates hold at a quarter now, and what is the number? The machines are as before.

The number came out worse, and its slowest joins were on the full machines. Is it theirs, or the product's? The same build and seed with 38 machines for the small servers, in place of 21, will say.
