# Speed with a long history or a large roster

Each figure is from one run, unless it is a range or a list, on an otherwise idle virtual machine with 32 AMD EPYC
cores and Linux 6.18. All servers and clients share that machine and its one disk, and talk over
loopback. Each replica of the authority has two cores, except in the roster runs, which pin nothing.
Every gate held in every run. A p99 of joins with no pagers varied from 20 to 34 ms between runs,
so ratios of p99s are rough. **Bold** figures miss their target. The build was commit `40de1a3`, except for
runs marked *older*. Those are of `a4da056` and `10f3af4`, whose pages, copies and audit work differently.

```sh
cargo build --release -p guildhall -p guildhall-lab
```

`scripts/measure-history` needs Python 3.11. It runs a scenario in [the lab](../../CONTRIBUTING.md#the-lab) and prints its
figures. `--commits` replaces the history's length, and `--busy-at S` shows which threads use the cores.
Fifty million commits take 90 s to build and 11 GB of disk, and 11 GB more for a refill.

## Paging while people join

```sh
scripts/measure-history scenarios/deep-history.toml [--commits 5000000] [--cold 1]
```

256 readers page flat out beside 400 joins and 2,000 commits a second. `--cold 1` drops the run's packs
from the page cache every second. It cannot empty a cache beneath the virtual machine.

These three runs are of the scenario cut to 2 million commits, with 10 s of joins in each pulse.

| | Target | Measured |
|---|---|---|
| Million commits paged a second | 2 | 2.22, 2.27, 2.51 |
| Join p50 without pagers, ms | | 9.5, 9.7, 8.9 |
| Join p50 with pagers, ms | | 11.8, 13.4, 10.9 |
| Join p99 without pagers, ms | | 19, 18, 17 |
| Join p99 with pagers, ms | | 29, 37, 24 |
| The ratio of those | 1.25 | **1.56, 2.07, 1.39** |
| Join p99 over both, ms | 50 | 26, 30, 23 |

**The ratio is missed.** On Linux, pages run in the idle scheduling class, which gives way to a live thread
at once and costs about a third of their rate. What slows joins even so has not been found. If the machine is so full that
the idle threads starve, pages move to threads at niceness 10 for 1 to 16 s at a time.

**The rate is probably missed with a long history.** Older runs paged 3.28 million commits a second
from 5 million and 3.00 from 50 million, and 2.66 and **1.88** when cold. A replica with two cores has two threads
for pages, and one that waits for the disk does nothing else.

## A replica, and the commands that read everything

```sh
scripts/measure-history scenarios/deep-history.toml [--commits 5000000] --inspect
```

After the run, this starts the authority again and acts as the group's owner. The audit, the export and
the purge cover the group-wide stream, which is a fifth of the history. These runs are older, and
[calls.md](calls-before-0.2.0.md) has the present audit and export, on shorter streams.

| | Target | 5 million | 50 million |
|---|---|---|---|
| Disk bytes a commit, beyond its message | 160 | 140 | 133 |
| Resident, peak under load / at rest, MiB | 1,024 | 387 / 169 | 452 / 191 |
| One replica killed: start to serving, cold, s | 2 | 0.61 to 0.63 | 0.69 to 0.76 |
| The same for all three at once, s | 2 | 0.74 to 0.81 | 0.80 to 0.88 |
| Commits in the stream | | 1.08 million | 10.08 million |
| `guildhall audit`, commits a second | | 399,000 | 807,000 |
| Its processor time and peak memory | | 29 s, 317 MiB | 234 s, 627 MiB |
| `guildhall history`, commits a second | | 226,000 | 257,000 |
| Its processor time and peak memory | | 25 s, 122 MiB | 205 s, 168 MiB |
| A replica's files before and after purging the stream, MiB | | 1,136, 1,003 | 10,523, 9,269 |
| From the purge until the files are rewritten, s | 35 and the rewrite | 12 | 18 |

Restarts are timed three times each, with no load. A marker sent just before the purge was in the
replicas' files then, and in none afterwards. The two storage designs are compared in
[the journal](../decisions/history-store.md).

## Copying a history under load

```sh
scripts/measure-history scenarios/extra/deep-move.toml --commits 2000000 --seconds 16
scripts/measure-history scenarios/extra/deep-refill.toml --commits 2000000 --seconds 16
```

The load is 400 joins and 2,000 commits a second. With the commits that made 60,000 members, 2.1 million are
copied. The three runs of each were cut further, to 12 s with the event at 2 s.

| Handoff | Target | Measured |
|---|---|---|
| From the order until the target serves, s | | 5.0, 5.2, 5.1 |
| Commits a second | the disk's or link's speed | **about 410,000** |
| Write pause, ms | 100 | 33, 34, 38 |
| Join p99 during the copy, ms | 50 | 38, 40, 39 |
| Join p99 within a second of the switch, ms | | 38, 42, 44 |

| Refill of an empty replica | Target | Measured |
|---|---|---|
| From its start until it serves, s | | 4.4, 4.6, 4.0 |
| Join p99 over the run, ms | 50 | 24, 30, 28 |
| Longest write pause around the loss, ms | | 10, 13, 13 |
| Half the history on four cores, beside eight spinning processes, one run, s | | 6.2 |

**Those handoffs were timed without the check of signatures. With it, a handoff copies about 220,000 commits a second** on three replicas of two cores:
`guildhall-lab run scenarios/extra/copy.toml` hands off 2 million in 8.5 to 9.7 s (AMD Zen 3, no link-time optimization, three runs).

A copy runs at the speed of the target's cores. Its replicas share the signatures and the hashing, but each folds every commit, and
writes it to its log and to its packs. A refill does all its own hashing, and fills its two cores.

An older refill of 50 million commits took 145 s and 539 MiB, with a join p99 of **86** ms, for a reason that has not
been found. A handoff of that many between distant machines is in [many-machines.md](../../CONTRIBUTING.md#many-machines).

## A million members

```sh
scripts/measure-history scenarios/big-roster.toml [--roster]
```

These runs are older.

| | 600 members | 1,000,000 members | Ratio (target 1.5) |
|---|---|---|---|
| Join p99, ms | 11.1 | 11.6 | 1.04 |
| Bytes for a join | 28,708 | 30,376 | 1.06 |
| Join p99 in a run with `--roster`, ms | 9.6 | 10.5 | 1.09 |

With `--roster`, `guildhall roster` pages all 1,000,512 rows during the joins and checks them against the
root, at the speed given in [calls.md](calls-before-0.2.0.md). A replica peaks at 582 MiB. Its disk holds 226 bytes a commit
beyond the messages, counting the roster and the server's accounts.
