# What a full house costs its authority

**Problem.** A join should cost the authority half of 1,500 µs, and `ceiling.toml` should hold 10,000 a second. **Both are missed.** What was mended is the work that broke a full house on separate machines.

## After a switch

All three replicas of a new authority spent six cores hashing and decoding joins. No thread that reads the disk was busy, so the cache of blocks, my first guess, was not the cause.
Each catch-up made a batch of its own, and its outline hashed up to 4,096 joins again. Blocks already hold those ids. A batch now takes them, and hashes only the last slot of each run.
The next whole run held every gate. Catch-ups had also been made fewer by then, so this gain was not measured by itself.

## Rounds

`scenarios/extra/authority-mix.toml` has 1,000 joins, 2,000 commits and 2,000 returns a second. The log's threads took 1.2 cores there, and 0.4 under five times as many joins: nearly each return had a round to itself.
Reads now keep to the writes' beat, and the pages' own beat is gone. The beat also slows by 150 µs for each caller in a round, up to 15 ms. That slowed every join, and [group commit](group-commit.md) has replaced it.

Each cell is one run on a quiet AMD EPYC of 32 cores without AVX-512. The last row ran on another such machine, with other changes too. `ceiling.toml` was cut to 8 s.

| | The mix: cores; the log's | Its p99 of commits; joins, ms | Ceiling at 5,500 a second: µs a join; p99, ms |
|---|---|---|---|
| `495baf05` | 4.95; 1.21 | 14; 18 | 1,079; 615 |
| Just before | 5.22; 1.20 | 21; 27 | 1,083; 623 |
| The same build with the slowing beat | 4.95; 1.08 | 24; 31 | 997; 171 |
| **And reads on the beat** | 4.47; 0.83 | 18; 22 | 1,080; 551 |

So the gain at the ceiling did not repeat, and the ceiling stays near 5,300 a second, with all six cores busy. At 3,000 a second a join took 1,334 µs.

Weighed, and not built: confirming a read by the replica's next write. It needs no round at all, but a return would wait for two disks and behind large batches.

## Why no stage can go

| Share of three replicas under joins, by call stacks on a busy machine | % |
|---|---|
| Rounds of the log, with their syncs | 22 |
| Applying and publishing, three times | 18 |
| Batches and flushes for trunks | 15 |
| The request, its snapshot and its thin answer | 14 |
| HTTP/2, TLS and sockets towards homes | 13 |
| Checking signatures, with AVX-512 | 6 |

No function of the product has 2% to itself. The allocator has 7%, and sending 6%. Free applying and a free log together would leave 60%.

## A start

A replica with a million members took 7 s to serve, and its checkpoint loaded on one core. Streams, and the parts of a large roster, now load on all cores, and the index of names is filled in order.
The servers of `big-roster.toml` started in 4.8 and 4.4 s on a busy machine, against 5.6 and 7.6. On separate machines the replica then served after 5.9 s, of which the load took 4.1.
That profile showed a search for each name that missed the cache, and a copy of all rows. Both went afterwards, and were not timed. Decoding the roster's base is still serial.

## Past capacity (K55)

By `scripts/overload`, on the quiet machines. A caller in line now keeps only the bytes of its hello. At the limit on connections a newcomer replaces the first of a crowd in line. Before, it replaced
the longest idle user, who in a rush is a writer or has just shaken hands.

| Direct joins offered a second | 1,200 to 1,400 | 3,000 | 10,000, all void |
|---|---|---|---|
| Served before | | 720 | |
| **With those, and 64 accepts in a round** | 1,030 | 877 | 114 |
| And eight handshakes in a round | | 808 | 145 |
| The second row again, with the new beat, on the other machine | 920 | 702 | |

Through homes, 10,000 gave 1,032, falling to 690 as users began to dial directly too.

**The wrong guess** was that the limit on connections caused the fall at ten times, since that came in the fourth second. It still comes. The generator is then 4 s late, so part of it may be the lab's.
By the run at 3,000, a caller who only waits costs about 60 µs, and nine of those take over half of what one join does. A line of bare sockets would about halve that, and still miss 90%.
Only dropping their first packets would not, and that would keep fellow replicas out too, since they share the port.

| One run each | Outcome |
|---|---|
| `blackout-small.toml` | Valid, and every gate held. Commits had their usual median 6 s after the pause. Their p99 was over budget to the end, so `recover_s` was 60. |
| `extra/blackout-long-small.toml` | **Void**: the generator was 622 ms late, and 177 deadlines were missed. Joins were level again after 4 s, but the last commits waited for 50 s more. |

In both, each of the authority's replicas used about a quarter of its two cores after the pause. The other 78 servers took 12 cores between them, and the load average was 92 and 142. Those were not profiled.
