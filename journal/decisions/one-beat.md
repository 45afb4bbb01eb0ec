# The log's leader keeps the beat

[Group commit](group-commit.md) has since replaced the beat.

**Problem.** 2,000 commits a second took 1.3 cores, with a p99 of 8 ms. The target was 0.6 cores and 4 ms. **It is missed.** Each replica gathered its requests on a beat of 3 ms before it checked their signatures,
so by reading, up to three rounds of the log ran where one would do.

| Share of the three replicas before, on a busy machine | % |
|---|---|
| HTTP/2, TLS and sockets between replicas | 17 |
| Syncs; writes; the tally's rename | 11; 3; 3 |
| Threads that sleep and wake | 19 |
| openraft | 11 |
| Applying and publishing | 12 |
| The request itself, with its signature | 16 |

## What was tried

A quiet AMD EPYC with no AVX-512, eight cores for each run of `steady-commits.toml` and sixteen for `ceiling.toml` at 2,000 joins a second. Runs shared the disk, and each figure is one run.

| Beat | Batches in flight | µs a commit | Sleeps | p99, ms | µs a join | Join p99, ms |
|---|---|---|---|---|---|---|
| 3 ms before the signatures, as it was | 2 | 746 | 9.7 | 9.8 | 2,122 | 45 |
| **3 ms at the leader** | 2 | 729 | 9.0 | 9.1 | 1,943 | 37 |
| The same | 1 | 743 | 9.1 | 12.9 | 1,955 | 55 |
| The same, and a replica pauses before it sends a batch | 1 | 755 | 9.2 | 13.1 | | |
| The same, with no pause | 8 | 861 | 9.5 | 8.8 | | |
| 2 ms at the leader | 2 | 929 | 12.5 | 7.4 | | |
| Both beats | 1 for commits, 2 for joins | 797 | 9.0 | 12.2 | 1,856 | 47 |

The leader's beat is kept. It takes 8% off a join and shortens its wait, a lone writer never waits for it, and the signatures lose their test of being busy.

## Why the target is out of reach

From 3 ms to 2 there are 167 more rounds a second, so a round costs about 2.4 ms of processor time and 42 sleeps. That leaves 330 µs for a commit with no round at all, and the target is 300.
A p99 of 4 ms needs more rounds, not fewer.

**The wrong guess** was that the three beats ran apart. They made 470 rounds a second and not 1,000, since syncs already gather what comes meanwhile.

**The rename stays.** It is 1.3% of a join. A snapshot that is copied over the files puts back all but their names, so any write with no new name could be undone unseen.

The first rule took any unfinished round for competition. A follower applies its batch before the leader's round ends, so a lone writer there competed with itself.

Not tried: segments that are filled beforehand, so that a sync needs no journal, and one lasting stream between replicas in place of a call for each message.
