# The full house after the collapse

## The question

0.7.0 collapsed in `full-house.toml` on 101 machines, where 0.6.0 held. The cases that show the likely causes now pass on one machine. Was that all of it, and do the new limits on memory refuse anything at this size?
One machine cannot say: it has neither 250,000 tails, nor links that lose packets and fill. A fifth of the size never showed the collapse. So the machines are those of the run that did: 9 of eight cores and 36 of four in `east`, and 3 and 53 in `west`, on the ordinary network.

## The answer, at `63400501`

One run, seed 8101, built without link-time optimisation, 68 core-hours. [The report](full-house-101-63400501.txt) and [the tables](full-house-101-63400501.md) have all figures. Hosts took up to 57% of some machines' time.

**It no longer collapses, but it fails two gates, and is void.** The handoff took so long that its switch came after the rush, so there is no number. The other two columns are single runs on other machines of the same sizes.

| | 0.6.0 | 0.7.0 | `63400501` |
|---|---|---|---|
| Missed deadlines | 0 | 86,356 | **99** |
| Streams that could not be read at the end | 0 | 42 | 0 |
| The rush's median; p99, ms | 122; 1,049 | 309; 27,263 | 133; 1,203 |
| Tail lag p99, s | 0.36 | 104 | **14.8** |
| Whole handoff, s | 52 | 64 | **104** |
| Tails that were direct at time zero; at the end | | a tenth; not counted | 0; 5.2% |

- No receipt was lost, and no process ran short of memory.
- The target took in about 20 MB/s during the copy, where it had taken 38. Its machines were half idle, and one of its logs changed its leader three times. The cause is not traced.
- Tails went direct from 20 s on, at about 100 a second, and their number never fell much.
- The 99 are resumes of 30 to 36 s, after the new authority's leader was killed. The front that died at 105 s had sent 8,000 more tails direct, and a surviving replica reached its limit of 13,751 connections.

## Likely causes, by reading only

The run kept none of the `guildhall_link_*` metrics, which would decide among these.

- **The direct tails are probably a flow, and not a stuck crowd.** About 100 left each second, and a rest of 30 to 60 s makes that 4,500 at any time, as was seen. The count of reopened tails doubled from 60 s on, when the first were due back. They came from open tails, since the two counts rose together before any return was due.
- **They were probably sent on, or were late, at fronts that had set a limit.** That build had a limit that could stay low on a free link, once no connection from before a run of late writes was left ([K2551](../bugs/K2551-a-stutter-passed-for-a-full-link.md), mended since). Hosts took two thirds of one front's time, which is also [K2556](../bugs/K2556-a-crowds-late-writes-and-a-stall-pass-for-a-queue.md)'s case. Either fits a lag of 15 s.
- **The copy gives way to live traffic,** so several thousand direct tails at the source may have slowed it. That does not explain its first 15 s, which were as slow with few of them.
- **The 99 late resumes** are the direct tails of the killed leader, at two replicas that were full. One who is turned away waits 4 to 8 s, doubling, and then for a turn within 20 s. Nothing keeps places for them, and nothing sheds direct tails whose homes are well.
