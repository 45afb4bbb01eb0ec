# Making a copy faster

**Problem.** A handoff copied about 220,000 commits a second. Each of the target's three replicas decoded,
hashed and folded every commit on one thread, inside the ordered step, and the source read at low
priority. On a slow machine the copy in `stampede.toml` outlasted the rush.

## Options

| Option | Verdict |
|---|---|
| Import streams side by side inside the ordered step | Not built. Three replicas still each do everything, and a replica with two cores gains less than twofold. |
| Send the source's state and trust it | Not built. The state must be refolded. |
| Send stored blocks as they are | Not built. Their openings and roots would have to be checked against computed ones, and computing them is all the work. One opening for each run is enough. |
| **The proposer hashes, and the log only folds** | Built. Hashing needs no state, so a run is hashed before its turn, on one replica, as signatures are. The source deals requests to all three. |

The proposer starts from an opening that it was only told. So its result is a conditional: if the tip is this,
then after these 64 slots it is that. The ordered step uses it only when the tip really is that opening, and
otherwise hashes the block itself. A false opening therefore needs no error of its own, and partial blocks,
seals and logs from before this change all take the old path. A refill uses the same two steps.

## Steps

A handoff of 2.1 million commits beside 400 joins and 2,000 commits a second, with two cores for each replica.
One run each, on a machine whose speed wandered by a tenth or more.

| Step | Build | Seconds |
|---|---|---|
| Before | quick | 8.0 |
| Hashing before the turn, a lane and threads for copies, the longest stream first, four streams in the log | quick | 5.7, 5.6 |
| Old messages not decoded in the ordered step, and their authors looked up together | quick | 5.4 |
| The same with eight streams in the log, and with 24 | quick | 4.8, 4.5 |
| Four streams, with all files in memory | quick | 4.7 |
| Before | release | 9.5 |
| Citations found while hashing; four streams, and eight | release | 4.9, 4.3 |

Eight was kept. Each is half a megabyte that another group's write may find ahead of it, and at 24 the calm
join p99 passed 50 ms.

Then `ad44c66` against `40de1a3`, alternately, on a machine that ran nothing else. The second also holds other
work on joins, which counts in the last row.

| Seconds | Before | After |
|---|---|---|
| That handoff | 10.0, 9.7, 9.8 | 5.0, 5.2, 5.1 |
| A refill of the same history | 5.9, 6.0, 6.7 | 4.4, 4.6, 4.0 |
| The handoff in `stampede.toml` | 13.2, 10.3, 15.3, all void | 3.4, 9.0 (void), 2.9 |

Before, that handoff paused writes for 33, 38 and 49 ms, and joins had a p99 of 27, 33 and 35 ms during the copy and
46, 36 and 64 around the switch. In the refill their p99 was 45, 36 and 55 ms, and writes paused for 11, 15 and 11.
The same figures for the new code are in `docs/history-performance.md`.

The void run of the new code was the one in which the machine waited longest for its host.

**It is twice as fast, and the aim was several times.** A target's replica now uses about 1.3 of its two cores:
30% in the ordered step, half of that on changes of state, 17% hashing, 10% checkpoints, and the rest moving bytes.
The longest stream is a fifth of the history, and each of its runs waits for the one before to be applied.
Proposing a stream's runs in order without that wait is the next thing to try, and is worth half as much again at most.
A refill fills both its cores, 45% of them with hashing, which it cannot share with another replica.

## Wrong guesses

- That hashing was the cost. Moving it out took off less than a third. Decoding each message and walking the roster's trie
  for its author cost as much, mostly in waits for memory.
- That the ordered step was then the limit. Cutting it from 45% of a replica's time to 30% gained almost nothing until more
  streams were in the log at once.
- That the disk was the limit. With files in memory the copy was only an eighth faster.
- That the first refill with the new code would be faster. In quick builds it took 6.2 and 4.6 s, against 5.8.

## A cost that was not settled

On a shared machine near its capacity, with only this work and little else changed, `stampede.toml` had a p99 around
the switch of 665, 678, 498 and 297 ms, against 176 and 200 before. The 678 was without idle threads. In the last pair,
joins were already slower before the handoff began, so part of it was the machine or another change. But a copy no longer yields to
joins on the source, and that may cost them too. In the alternated runs above it was 208 and 190 ms where the run was not void.

## The 29 seconds without writes

It was seen once, when a new authority's leader was killed soon after a handoff on an overloaded machine. That
sequence was played again with a million commits on four cores beside eight spinning processes. It did not recur: the
pause was 284 ms before and 302 ms after, and the handoff took 37 s and 23 s.

The suspected cause was real, though. In the same crowd, an empty replica took 49 s to refill in both of two runs, and
now takes 6 and 5. If another replica is lost meanwhile, writes wait that long. The lab could not show that wait, because it
holds a second fault back until the first has healed. Three things of that kind were mended.

- Everything that a quorum can come to wait for runs at the live priority, in a pool of its own: manifests, a copy's reads,
  hashing, a refill's import, repairs and checkpoints. It also no longer queues behind the daily patrol of the store.
- A handoff's requests go to all three replicas, and each answers only once it has applied them. So the copy keeps to the pace of
  the slowest, unless that is silent for a second, and does not run ahead until a follower needs a refill.
- A refill whose source has died turns to the new leader after 1.5 s of silence, instead of 10.

`faults.toml` then held every gate and budget in one run on 16 shared cores, with a `recover_s` of 1.3. It had been 6.7 to 28,
on other seeds too and under other load.

## With every signature checked

**Problem.** On 90 machines the handoff of 2 million commits took 28.6 s, and that of 50 million 309 s. The budgets are 15 and 150.

| Cores in use in mid-copy, on the ordinary network, of two | The target's leader | A follower |
|---|---|---|
| Checks and checkpoints | 0.87 | 0.75 |
| Requests, fragments and the log's files | 0.48 | 0.40 |
| Consensus | 0.28 | 0.17 |
| The fold | 0.24 | 0.21 |
| In all | **1.86** | 1.53 |

That was at 27 MB/s, with [three senders](copy-on-a-real-link.md#three-senders-and-pools-that-do-not-wait). So the limit is the target's cores. Over half of the first row is
the curve's arithmetic, and half of that is decompressing points. Across all rows, 18% is the kernel giving out fresh pages, for files as well as for memory.

A second limit showed once the other senders had finished. The leader's share held the longest stream, and ended 7 s after the others in `avalanche.toml`.
In `lanternfall.toml` a follower's share ended after 150 s, and the handoff after 245. Each run waited until the one before was applied, so
that stream was some 4,600 commits of the log in a row.

| Option | Verdict |
|---|---|
| Give the longest stream more of the turns | Built in `3ae3371`, and removed. It cannot beat one run for each commit's latency. |
| Send a stream's runs to one replica, which proposes them in order | Not built. Under loss a single stream would then use one pool of three. |
| **A run that is early goes to the leader, and follows the one before into its queue** | Chosen. The machine still takes no run out of order, so one that is overtaken is only proposed again. No stored format changes. |
| **The leaders on both sides take half a share** | Chosen, from the table above. Not measured alone. |
| **Decode and hash an entry once, for its link and its signature** | Chosen. About 4% of the target's time by the profile. Not measured alone. |
| Never give freed memory back | Page faults fell from 140,000 to 107,000 a replica for 123 MB, with no gain in time. Not kept. |
| Keep authors' keys decompressed | Not built. About 7% by the profile, and the library's batch has no way in, so its equation would be written again here. |
| Blocks beside the log | Not built. It would save each replica one write, and the leader a third of its traffic. But a replica that lacks a block could no longer apply its log. |

| Whole handoff, s, alternately | Before | After |
|---|---|---|
| Runs that follow each other, alone: one stream of 500,000 commits, 10 ms between replicas, busy machine | 5.3, 7.1, 6.8 | 3.4, 4.3, 3.2 |
| The same change alone, on `scenarios/extra/copy.toml`, with no delay between replicas, once | 10.6 | 11.2 |
| Everything from `0a8178e` to `cc18d9b`, on that scenario: quiet Zen 3, no link-time optimization | 9.9, 9.8, 10.0 | 9.1, 8.5, 9.7 |

On 90 machines and the ordinary network, `feba804` then handed off in 20.6 and 16.8 s, on two seeds. **That misses the budget of 15.** In the first, the senders waited 9 to 14 s for
the target and 1.2 s for the link, so loss is no longer the limit. With large packets an earlier build took 17.0 s.

**The target of a million commits a second is missed, and so is the limit of 400,000: that is about 220,000.** Where nothing waits, the order of runs gains nothing, and
only less work would. One commit, on a busy Zen 5 with the idle cost of three replicas included, before the last two changes:

| µs, over all three replicas | |
|---|---|
| Signatures | 10 |
| Other checks, hashing and checkpoints | 8 |
| The fold, three times. In so short a history the rosters weigh heavily. | 8 |
| Network, log and kernel | 10 |

Signatures alone would fill six cores for 83 s of Lanternfall's 150. `c44e03b` checked none, which is the largest known reason why its handoffs in the stampedes were twice as fast.
