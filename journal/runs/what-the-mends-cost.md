# What the mends of 0.4.0 cost

`2f16cb8` against `806515a`, release builds, each with its own lab, alternately and three times each on an idle machine of 32 cores. Every gate held in all twelve runs.
Later mends are not in these figures. Each bug's own file has its cost in availability.

| Scenario | Figure | `2f16cb8` | `806515a` |
|---|---|---|---|
| `smoke` | Calm join p99, ms | 11.4, 9.4, 9.1 | 9.6, 8.9, 11.2 |
| | Commit p99, ms | 7.3, 6.4, 5.8 | 5.8, 6.0, 6.9 |
| | Handoff, s | 0.40, 0.39, 0.40 | 0.39, 0.40, 0.40 |
| `stampede-direct` | Authority's processor time for a join, µs | 4,512, 4,244, 4,298 | 4,583, 4,675, 4,576 |
| | Commit p99, ms (budget 25) | 18.0, 23.4, 21.2 | 20.4, **30.1**, **27.5** |
| | Calm join p99, ms (budget 50) | 42.9, **74.5**, 32.8 | 36.6, 45.2, 40.7 |
| | Join p99 at the switch, ms | 98.7, 74.7, 75.8 | 74.9, 84.2, 68.8 |
| | Handoff, s | 4.17, 3.37, 3.56 | 3.50, 3.55, 3.73 |

A join costs the authority about 7% more, which is outside the earlier range. Commits under the rush missed their budget twice. Neither was traced to one mend.

## Asking the hints

`2f16cb8` against `f60af21`, by the same method. `smoke` was unchanged: a calm join p99 of 8.8 to 10.0 ms against 9.3 to 10.0. `stampede-direct` had become void.
My first guess was [K61](../bugs/K61-a-former-authority-gives-receipts.md)'s questions to the hints, so a second series set `f60af21` beside a build of it that asks none.

| `stampede-direct`, 2,500 joins a second | `2f16cb8` | `f60af21` | `f60af21`, asking no hint |
|---|---|---|---|
| Requests for a join | | 6.1 | 2.0 |
| The generator's lag at p99, ms | 3.2, 3.3, 3.2 | **10,827, 9,396, 10,112** | 3.6, 3.2, 3.5 |
| Calm join p99, ms (budget 50) | 36, **64**, 40 | void | 33, 49, 50 |
| Commit p99, ms (budget 25) | 18, **37**, 23 | void | 17, **26, 29** |
| Authority's processor time for a join, µs | 4,441, 4,510, 4,332 | void | 4,713, 4,773, 4,649 |

| The same with `count = 10_000`, so 1,000 a second | `f60af21` | `f60af21`, asking no hint |
|---|---|---|
| Calm join p99, ms | 31, 35, 35 | 25, 27, 30 |
| Join p99 at the switch, ms | 52, 43, 52 | 36, 36, 43 |
| Commit p99, ms | 22, 22, 21 | 16, 23, 20 |

So the questions are the whole cause. The clients and the hints share the 14 cores that the two authorities leave, and those cannot make that many handshakes. The fix is kept,
since without it a newcomer with an old link can get a false first screen. Every gate and budget held in the six runs at the lower rate.

`stampede` was void in all six runs of the first series: the generator was 4.3 to 4.7 s behind at `2f16cb8`, and 15 to 19 s at `f60af21`. The run that was 19 s behind also broke a gate. Its output was cut before the gate's name;
joins took up to 20 s there, which is their deadline.

## All the mends up to `97a528d`

By the same method. Every gate and budget held in all twelve runs.

| Scenario | Figure | `2f16cb8` | `97a528d` |
|---|---|---|---|
| `smoke` | Calm join p99, ms | 9.6, 10.6, 11.5 | 9.8, 10.8, 11.3 |
| | Commit p99, ms | 7.1, 6.4, 7.0 | 7.4, 7.6, 7.0 |
| | Handoff, s | 0.39, 0.40, 0.39 | 0.41, 0.42, 0.40 |
| `stampede-direct` with `count = 10_000` | Authority's processor time for a join, µs | 8,687, 8,964, 8,644 | 9,564, 9,739, 9,352 |
| | Commit p99, ms | 15.6, 20.4, 22.4 | 19.9, 18.1, 20.4 |
| | Calm join p99, ms | 27.9, 32.3, 27.6 | 37.6, 28.2, 37.3 |
| | Join p99 at the switch, ms | 29.4, 38.6, 37.2 | 48.6, 56.5, 48.1 |
| | Pause in writes, ms | 27.9, 38.6, 30.5 | 40.6, 40.6, 44.6 |
| | Handoff, s | 3.35, 3.16, 2.92 | 3.25, 3.33, 3.12 |

## All the mends up to `5b7fb0d`

By the same method, on a host that was less quiet. Every gate held in all twelve runs. Bold figures miss their budget.

| Scenario | Figure | `2f16cb8` | `5b7fb0d` |
|---|---|---|---|
| `smoke` | Calm join p99, ms | 10.6, 11.8, 10.6 | 11.3, 12.6, 10.4 |
| | Commit p99, ms | 7.2, 8.1, 7.7 | 8.5, 8.6, 7.8 |
| `stampede-direct` with `count = 10_000` | Authority's processor time for a join, µs | 9,138, 9,451, 8,607 | 10,088, 10,009, 10,014 |
| | Commit p99, ms | **33.4**, 24.1, 15.8 | **26.4**, 22.5, 23.6 |
| | Calm join p99, ms | **80.3**, 29.3, 27.5 | **55.3**, 41.5, 36.6 |
| | Join p99 at the switch, ms | 33.6, 36.0, 42.0 | **139.4**, 56.1, 51.8 |
| Both | Processor time of all servers and clients, s | 254, 268, 244 | 336, 337, 331 |
| | Time that the cores waited for their host, s | 4.2, 10.1, 0.3 | 20.2, 6.7, 4.8 |

## Connections at a start

After a start of all three replicas, each asks the largest homes of every group for its chain. At first those connections stayed until they were idle. The lab relays all of a federation's
connections in one process, so with 80 servers and 2,400 groups it reached its 20,000 open files and never began.

My first guess was that homes greet every authority after a start. Slowing that fiftyfold changed nothing, and it was taken back. Each connection is now closed after its answer, and the lab begins after 13 s.
The test is `no_connection_to_a_home_is_kept_once_it_has_been_asked`, which failed before.

`slow-phones.toml` missed a deadline in nine runs of nine with debug builds on a busy machine, and held every gate in one run of a release build. That is not explained.
