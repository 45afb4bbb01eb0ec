# One round trip for a join

**Problem.** On 90 machines and an ordinary network, a far join took 150 ms at the median and a near one 50 to 75, where the paths allow about 105 and 25.
A tenth of the far ones took a second round trip even when nothing was lost. Commits had a p99 of two round trips.

The shared machine's latencies were mostly noise, so what was tried here is judged by counts: bytes, and the room that `TCP_INFO` showed when each answer left.

## Every trunk flushed at once

Each of an authority's replicas has about 133 trunks, and each flush of the rush is 12 kB. On one tick that is 1.6 MB, or 25 ms of a link that carries
65 MB/s. The log's messages and every answer queued behind it: the round trip between replicas was 7 to 12 ms, where it is 3.

| Option | Verdict |
|---|---|
| Sign on the tick, and spread the flushes over the next | Not built. It adds up to 50 ms to the tail lag, which was over its budget. |
| **Sign every 10 ms, and give each trunk one of five phases** | Chosen. A trunk joins five batches under the last one's signature, so its bytes and its lag are as before. The phase follows from the trunk's random id, so it shows nothing of other trunks. |
| Flushes that yield to the log, by its round trip | Not built. Between idle replicas delayed acknowledgements alone put that at 3 to 12 ms. |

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

## Commits of two round trips

`merge --commits` lists them. There are three kinds.

| Kind | Share | |
|---|---|---|
| The scenario drops the first answer of 1% of commits, and times both sendings | 0.5%, the far half | So the scenario's p99 is about the p99.5 of the rest. |
| A lost packet, its own or one before it on its connection | 0.9% took over 150 ms, in a calm part of Avalanche | A loss costs a round trip at least. Only sending each commit twice would hide it. |
| A writer with no tail who has 32 unchecked receipts | 43% of one author's, who wrote 60 a second into one stream | Each 32nd write waits for a page, and those behind it too. |

The first guesses, a cold trunk and a lookup of the chain, were wrong: commits to rarely used groups were no slower than the large group's.

Starting the third kind's read from 16 receipts, beside the write, took away the wait: 100 writes at 80 ms all took one round trip, where three had taken two. But
that read may be the one that finds a fork. It then stops the server, and the writer was told `Stopped` where it had been told `Lied`. It was dropped. The lab's
writers have this wait only if a heavy author happens to be their home's first, and none was in the run on 90 machines that was looked at.
