# Reloading, growing and metrics

## Reloading

A renewed certificate or a new key under `[allow]` took a rolling restart. SIGHUP already stops a replica, and nobody sends a signal in a pod. A watch misses files that are replaced by way of a link. So each process reads its three files every second, and parses them if they differ.
A file that fails changes nothing, and shows in `status` and a metric, since it would stop the next start.

## Growing from one replica to three

| Option | Verdict |
|---|---|
| Raft's change of membership | No pause, but the start rule assumes exactly two peers. |
| Back up, and restore as three | It loses what is saved between the backup and the stop. |
| A command that rewrites the index | One more state for a crash to interrupt |
| Count the lone files as a copy | Chosen |

A copy beside two empty disks is already a restore. It changes no entry until both fellows answer, and then takes a new history, so the old disk can never rejoin. A home has no group to hold. The price is a needless warning of a loss in the log.

## Metrics

The latency histograms are looked up once. Under `perf` on `long-haul.toml`, they had 39 of the servers' 31,771 samples in their own code, and all metrics 131. Commits are counted once for each batch.
`metrics-process` 3 needs a later `metrics` than the project's, where it would have recorded nothing, so it is 2.
