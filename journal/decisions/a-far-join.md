# A far join in one round trip

**Problem.** On 90 machines and an ordinary network, a far join took 150 ms at the median and a near one 50 to 75, where the paths allow about 105 and 25.
A tenth of the far ones took a second round trip even when nothing was lost. Commits had a p99 of two round trips.

A shared machine's latencies were mostly noise, so what was tried here is judged by counts: bytes, and the room that `TCP_INFO` showed when each answer left.

| `avalanche.toml` on 90 machines, ordinary network | Join p99 at the switch; of the rush, ms | Median join before the switch: near; far, ms |
|---|---|---|
| `0a8178e`, the better of two runs | 973; 682 | 48 to 94; 143 to 212 |
| `b47d1f3`: phases and early stripes | 607; 713 | 49 to 159; 130 to 212 |
| `feba804`: and trunks woken when there is time. Two seeds. | **252, 249; 233, 208** | 32; 120 |

No row shows one change alone. The last also has a quicker log and a pause of 50 ms in place of 152. Its replicas were pinned away from the cores that take the network's
interrupts, and nothing sampled their sockets, which the first two runs did every 8 s.

## Every trunk flushed at once

Each of an authority's replicas has about 133 trunks, and each flush of the rush is 12 kB. On one tick that is 1.6 MB, or 25 ms of a link that carries
65 MB/s. The log's messages and every answer queued behind it: the round trip between replicas was 7 to 12 ms, where it is 3.

| Option | Verdict |
|---|---|
| Sign on the tick, and spread the flushes over the next | Not built. It adds up to 50 ms to the tail lag, which was over its budget. |
| **Sign every 10 ms, and give each trunk one of five phases** | Chosen. A trunk joins five batches under the last one's signature, so its bytes and its lag are as before. The phase follows from the trunk's random id, so it shows nothing of other trunks. |
| Flushes that yield to the log, by its round trip | Not built. Between idle replicas delayed acknowledgements alone put that at 3 to 12 ms. |

**On 90 machines the phases alone gained nothing that could be seen.** Near joins had a median of 49 to 159 ms, where it had been 48 to 94, in one run each on different
machines. The guess that the link's queue set the tail was wrong, or only half of it: the slow joins belonged to one replica at a time, whose two cores were full.

## Joins stood behind the flushes

| Share of the live threads' samples, at a source's replica in that run | |
|---|---|
| The kernel's sending | about 30% |
| Fresh pages | 9% |
| Short numbers, with their `memcmp` | 8% |
| `memmove` | 5% |
| Searching the ring, and looking up cursors | 6% |
| Signing | 3% |

They used about a core with no joins at all, so most of a flush's cost does not depend on its size. When the cores are full, all 133 trunks stand in the scheduler's
queue, and a join passes through that queue several times.

| Option | Verdict |
|---|---|
| **Wake trunks four a core at a time, when the scheduler has run dry, and rest twice as long as that took** | Chosen. A busy replica sends fewer and larger flushes. A round earns 5 ms of rest at most, or a pause of the process would go on as one of its trunks. |
| **Search the ring from its end. Keep a byte of each key beside its place in the table.** | Kept, to spare misses of the cache. Not measured alone. |
| Inline the table's steps | No gain: 612 to 866 ns a join against 666 to 903, over 133 tables on a busy machine. |
| Pack each batch once for all trunks | Not built. Each join would then carry its home's key whole, 12% more on links that are 85% full. |
| Fewer bytes | By arithmetic 6% at most. Of a join's 238 packed bytes, 208 are a key, a salt, two signatures and a root. |

## An answer over the window

Linux shrinks a connection's window to what it has lately used, and to ten packets at least if nothing was lost. So a quiet home's connection sends 14 kB in a round
trip, however long it has been open. A circle's first screen is 10 kB of signatures, salts and text, and the rest of an answer is 9.
A stripe could not help, because it took a round trip to open.

| Option | Verdict |
|---|---|
| Padding, to keep windows open | Not built. It would double a trunk's bytes. |
| The answer travels on the trunk's own stripes | Not built. After a switch those are full, and a large first screen would hold up every tail. |
| **The home names the reply, and opens stripes with the request** | Chosen. Each costs two small packets. |

Over real packets at 80 ms and 0.1% loss, with 60 homes, 80 joins a second, a group-wide stream as busy as Avalanche's, and a handoff. One run each.

| Early stripes | Far answers that had to wait for an acknowledgement, of about 600 |
|---|---|
| None | 24.1% |
| One | 5.1% |
| Two, and one more warmed connection | **4.2%** |

The second is kept for the switch, of which this run has few joins. The joins that waited there are committed together, so their screens of the group-wide stream are
all new. Those answers were 16 to 29 kB, and the stripes carry the flushes' backlog just then.

The first measurement showed no gain at all. The server wraps its network, and the wrapper took the new method's default. A lint now makes it name every method.

## At the switch

- **Warming reckoned with ten packets.** With large packets that is 600 kB, so far homes got one connection. But its receiver offers 60 kB at first, and the largest home's joins
  took 277 to 298 ms where others took 190. Warming now takes the smaller window. One shared machine was too noisy to show what that gains.
- **The source's own users** took 560 to 640 ms with large packets, on one machine and on 90, and 340 in the last run. Other homes carry their tails across the switch. The source's end with a redirect, so about
  100 users resume at once, for 14 to 42 kB each, through a home that has no screens. Their joins queue behind those answers. **Not mended.** The source's own tails would have to go through its home's hub.
  A window for resumes that starts small was not built, because it would slow every crowd that comes back.

## Commits of two round trips

The guesses were a cold trunk, a lookup of the chain, and then loss. But in `avalanche.toml` with no loss, a steady 0.9% of commits took exactly one, two or three round trips more,
also to a near authority. `merge --commits` lists them by kind.

| Kind | Share | Why |
|---|---|---|
| The second of a causal pair | 2%, and half of those are slow | The machine that played the first sends it. If its author's home is in the other site, that client is 80 ms from its own home, often on a cold connection. |
| Resent | 1%, and half of those are far | The scenario drops the first answer, and times both sendings. |
| A writer with no tail who has 32 unchecked receipts | None in that run | Each 32nd write waits for a page. In a small run that was 43% of the commits of an author who wrote 60 a second. |

So the scenario puts over 1% of its commits at two round trips, and **no server could meet its budget of 150 ms**. Without the resent ones the p99 of the calm parts was 115 to 122 ms.

| Commits of a whole run of `feba804` on the ordinary network | Count | Median; p99, ms | Over 150 ms, as a share of all commits |
|---|---|---|---|
| Plain | 208,255 | 57; **144** | 0.82% |
| Second | 4,192 | 105; 406 | 0.78% |
| Resent | 2,027 | 136; 257 | 0.47% |

The report's figure for that run, which leaves out the handoff, is 191 ms.

| Option | Verdict |
|---|---|
| Draw a pair's second author from the site of the first | Built, and not kept, since it would ease the scenario. |
| Check receipts from the 16th, beside the write | Built. 100 writes at 80 ms all took one round trip, where three had taken two. But that read may be the one that finds a fork. It then stops the server, and the writer is told `Stopped` in place of `Lied`. Dropped. |

## Segments at the busiest replica

`lanternfall.toml` had 26,292 a second on 90 machines, against a budget of 18,000. **That is missed.** The sockets of one replica of the source were sampled. It was not the busiest, and had 19,044.

| Segments a second, both ways, with | That replica | The busiest leader in `avalanche.toml`, with large packets |
|---|---|---|
| Homes | 8,160 | 9,490 |
| The other replicas | 4,430 | 7,270 |
| Its own users' tails | 4,420 | 600 |
| The other side of the handoff | 2,030 | 40 |

Flushes and their acknowledgements are about 5,300 of the homes'. So a leader that also carries the copy is over the budget whatever the trunks do.

With 150 homes on one machine, large packets and no loss, two runs of each in turn:

| | Segments a second | Tail lag p99, ms | A join's answer, kB |
|---|---|---|---|
| Trunks woken at once | 10,604, and 5,150 on a busier machine | 92, 97 | 10.4, 10.7 |
| Trunks woken when there is time, as now | 11,557, 10,800 | 91, 92 | 10.5, 10.3 |
| And a tick of 100 ms | 11,053, 10,320 | 140, 140 | 14.7, 14.5 |

Other changes landed between the first two rows. A replica with time to spare still flushes every tick, so the second saves nothing here. The third saves 4%, and was not kept.
