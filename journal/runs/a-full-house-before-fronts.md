# A full house, before fronts and lazy tails

The question was how the design does on `full-house-small.toml`: 12,000 tails that grow to 35,000, at 1,000 joins a second, with a handoff and three faults.
That scenario cannot be played, since it has fronts. So this is **a copy without them**, `scenarios/extra/full-house-small-no-fronts.toml`: users call their homes' three replicas, and the last fault kills one of the largest home's.

**It collapses within five seconds of the rush. Every run is void and breaks gates 10 and 11, so the figures show causes and measure nothing.**

```sh
target/release/guildhall-lab run scenarios/extra/full-house-small-no-fronts.toml --seed 32
```

Release builds took turns on a quiet machine with 32 AMD EPYC cores. Each cell has seeds 32 and 33. The first column is 0.4.0's design. The second staples vouches, so a joiner asks no hint.

| | Budget | `f3764130` | `259ba079` |
|---|---|---|---|
| Generator's lag p99, ms | 100 | 15,700; 7,876 | 4,129; 6,344 |
| Violations of `everyone_in` | 0 | 16,200; 12,664 | 4,489; 7,550 |
| Of `no_gaps`: tails still behind when they were closed, 21 s after the drain | 0 | 0; 28 | 0; 0 |
| Of any gate but those and `paging` | 0 | 0; 0 | 0; 0 |
| Joins of the rush's 19,800 that never finished | | 5,894; 4,089 | 741; 0 |
| Their median, s | | 57; 22 | 5.3; 9.8 |
| Join p99 in the five seconds before the rush, ms | 300 | 443; 758 | 227; 184 |
| Median of those that arrive in its first five seconds, s | | 5.5; 4.2 | 1.2; 1.9 |
| The best ten seconds' joins a second, of 1,010 | | 326; 464 | 694; 621 |
| Requests; connections for each join | | 11.7, 10.9; 9.4, 8.9 | 3.4, 4.6; 2.9, 3.9 |
| Most tails at once, of 35,000 | | 24,096; 27,166 | 33,986; 33,708 |
| Handoff, s | 15 | 43; 63 | 41; 29 |
| Tail lag p99, s | 0.5 | 33; 34 | 32; 28 |
| Processor seconds: the two named authorities | | 333; 309 | 269; 277 |
| The 14 other servers | | 958; 1,009 | 814; 916 |
| Clients | | 963; 888 | 914; 814 |
| Relays | | 77; 78 | 68; 75 |
| First screens with fewer than 50 messages | | 33,239; 35,068 | 40,063; 40,652 |

## What it shows

Twelve cores are the named replicas', and the other twenty are shared by homes and clients. Those two took 1,730 to 1,920 s, about half each, and the machine peaked at 81 to 84%. So the twenty were full while the authorities' were not.
No profile was taken. By arithmetic the cause is that every batch of joins wakes every tail: 12,000 tails at 20 frames a second, and the 23 µs at a home and 120 µs at a client that were measured for a frame of messages, are 34 cores before any joiner stays.
Fronts would add processes and no cores, so on one machine lazy tails have to come first.

`reader_bytes_per_s` read 5,700 to 8,800 against a budget of 8,000. That is no near miss: readers that are tens of seconds behind get few, large frames.

The lab itself held. It took seven processes, lacked no socket, and each whole run took 126 to 150 s with its setup and judging. Each process peaked at 3.1 to 4.3 GiB, which is about 750 KiB for a tail and was not traced.
At that rate 250,000 readers would need 180 GiB, so look again once tails keep up.
