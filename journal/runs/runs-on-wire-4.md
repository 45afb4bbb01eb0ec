# The main job on wire 4

**Question.** 0.4.0's questions to hints took `long-haul.toml`'s median join from 15 to 244 ms. Do vouches bring every scenario back to within a tenth of 0.3.0 (`2f16cb8`)?

**Method.** Release builds with their own labs, in turn, on 32 quiet cores of an AMD EPYC. Every run was valid, and held every gate.

`long-haul.toml` over real packets at 0.1% loss, three runs each:

| | `2f16cb8` | `22d785ad`, the first vouches |
|---|---|---|
| Median, ms | 18.9, 15.4, 15.0 | 31.0, 17.9, 17.8 |
| Calm p99 | 134, 143, 141 | 198, 197, 189 |
| p99 around the switch | 171, 203, 176 | 273, 257, 261 |
| Requests for a join | | 1.0 |

The slow joins were those at the new authority's home, whose links named the former server. That was no witness, so it had no vouch and was asked. `c53b3765` made it one.

Three runs each after that, at `0ab9c1c9`, again with 1.0 requests for a join:

| | `2f16cb8` | `0ab9c1c9` |
|---|---|---|
| Median, ms | 16.3, 15.2, 16.9 | 17.3, 18.1, 19.6 |
| Calm p99 | 145, 131, 159 | 156, 160, 137 |
| p99 around the switch | 196, 183, 177 | 205, 174, 248 |

The median is 11% over, so that target is just missed. The other scenarios, one run each:

| Median join, ms | `2f16cb8` | `f60961f9` | Also |
|---|---|---|---|
| `smoke.toml` | 5.2 | 5.2 | |
| `twins.toml` | 7.7 | 8.4 | |
| `faults.toml` | 12.1 | 12.9 | p99 around the switch: 48, and 367 |
| `stampede-direct.toml` | 13.1 | **27.5** | 2.0 requests. It misses three budgets. It was void with 0.4.0. |
| `extra/long-tail-small.toml` | 33.2 | **54.6** | 1.5 requests. p99 around the switch: 276, and **1,620**. It misses two budgets. It was void with 0.4.0. |

**Not traced.** Half a request more for each join in the last means that quiet groups still ask hints. Turns, names, cards and warrants were not timed singly, and nor were 0.4.0's other mends, which lie between these commits too.

## With light tails, fronts and standbys

At `930586bd`, on 32 quiet EPYC cores, with nothing beside it. Every run was valid and held every gate. `standby.toml` met every budget on seeds 1 to 5. The rest are single runs.

| | Median join, ms | p99 around the switch | Requests for a join | Budgets missed |
|---|---|---|---|---|
| `stampede-direct.toml` | 22.7 | 76 | 2.0 | None. The median is still 1.7 times 0.3.0's, on another machine of the kind. |
| `stampede-chat.toml` | 27.8 | 232 | 1.0 | Five |
| `extra/long-tail-small.toml`, the groups that move | 56.4 | 3,044 | 1.5 | Two. It is worse than before, and took 19 cores. |

**Why quiet groups ask hints.** A copy with 24 servers and no outage printed each question. It made 1.00 and 1.03 requests a join, so the guess that quiet groups lack vouches was wrong.

| Cause | Done |
|---|---|
| The largest home is down for 30 s, and is nearly every group's witness. The calls to it then backed off to a minute, so joiners went on asking it after its return. | A witness that has answered once is called every period. A test shows it, but the scenario's figure did not move. |
| A former server that is no home of the group is no witness, and old links name it | Left. It touches joiners at the new authority's own home. |

In that copy the logs' threads took 54% of the servers' time. Every call for a vouch confirmed every log, so by reading no witness's log ever rests. One round now serves all calls in a second. That was not timed by itself, and the heartbeats remain.
The p99 around the switch is still not traced.

`long-haul.toml` over real packets at 0.1% loss, in turn on the same kind of machine. Every gate held.

| | 0.4.0, `065a8f4b` | `bdba160c` |
|---|---|---|
| Median, ms | 248, 248, 248 | 17.5, 18.4, 17.8 |
| Calm p99 | 255, 255, 255 | 124, 158, 153 |
| p99 around the switch | 562, 496, 420 | 178, 208, 235 |
| Requests for a join, each by its own lab | 2.76 | 1.00 |

That is level with `0ab9c1c9`. Its readers follow every commit, so light tails do not bear on it.

`full-house-small.toml` at `8e5efa09`, on 32 quiet cores. **All three runs are valid and hold every gate**, with 36,700 tails and 1.01 requests for a join. Every budget that is not listed was met. No profile was taken.

| | Budget | Seed 32 | 33 | 34 |
|---|---|---|---|---|
| The rush's median, ms | | 134 | 148 | 109 |
| Join p99 around the switch | 400 | **1,332** | **952** | **931** |
| When calm | 300 | Met | **300.3** | Met |
| When disturbed | 1,000 | **1,166** | Met | Met |
| Calm again, s | 5 | **6.3** | **8.9** | **7.4** |
| Processor seconds: authorities; homes; clients | | 225; 442; 489 | 202; 471; 470 | 199; 420; 480 |

## After the full house

In turn on 32 quiet EPYC cores, each commit with its own lab. Every run was valid and held every gate.

| `long-haul.toml`, over real packets at 0.1% loss | `065a8f4b` | `37a99bbc` |
|---|---|---|
| Median, ms | 248, 249, 250 | 20.2, 23.0, 23.0 |
| Calm p99 | 255, 263, 257 | 168, 158, 167 |
| p99 around the switch | 491, 535, 431 | 182, 212, 309 |
| Requests for a join | 2.76 | 1.00 |

| `stampede-direct.toml`, seed 61 | `f166e66` | `c2b6b53e` |
|---|---|---|
| Median, ms | 13.9, 15.0, 12.0 | 38.7, 45.1, 39.8 |
| Calm p99 | 134, 74, 87 | 75, 66, 65 |
| p99 around the switch | 170, 124, 73 | 166, 149, 136 |
| The authorities' processor time for each join, µs | 4,691, 4,559, 4,414 | 3,809, 3,934, 3,764 |

Both medians are worse than in the section above: [K461](../bugs/K461-a-joins-median-has-risen.md).

Single runs on another such machine, with the servers of `f6f3f6db` and no link-time optimization:

- `full-house-small.toml`, seed 33, held every gate. Its p99 around the switch was 922 ms, as before, and it also missed reconnects and recovery. A run of seed 32 beside a build had 1,298.
- TypeScript caught up on 100,000 messages in 4.6 s, and sent 10,000 in 1.5.
- Beside `scripts/measure-raid`'s raid, honest joins had a p99 of 254 ms in the first ten seconds and 79 to 97 after, against 11 to 13 once it was cleared. None failed. Clearing took 12.4 s.
