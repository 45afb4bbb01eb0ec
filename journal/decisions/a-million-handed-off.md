# Handing off a million members

**Problem.** On 100 machines the handoff of `full-house.toml` took 59 s, for a budget of 40, and writes paused for 148 ms. It copies about 1.9 GB: 5 million commits and 1.7 million joins.

| Limit, at `495baf05` | Seconds of it | Its floor |
|---|---|---|
| One thread on each of the target's replicas folded everything. An eighth of that was hashing, and most was waiting for memory. | 50 | |
| The target's leader sent 3.2 GB to its followers, on a link of 100 MB/s | 32 | 20: each replica must get the copy once |
| All work of a follower, over its 6 cores | about 29, from the profile | about 6 for its share of the signatures |

## The fold

| Option | Verdict |
|---|---|
| Fold streams side by side | Not built. The group-wide stream is three fifths of the work. |
| One replica checks the roots, and the others skim | Not built. That saves only the hashing, and needs a second roster in memory. |
| Tune the one thread | By the profile it would have left 70%. |
| Batch runs of joins | Not built. Every leave would end a batch. |
| **Note the roster's edits, and make them afterwards by subtrees** | Chosen. The fold is the same function, and reads the noted edits. Each half of a subtree gives its hash after each of its edits, so every slot's root is still checked. |

Authors of messages are sought together at the end of a run, unless their row has been edited. The indexes of homes and circles follow the noted edits, beside that work, where they had searched both rosters again.
Replaced views are freed on another thread. That includes the source's erased group, which had stopped its log for 0.55 s.

| `cargo bench --bench copy -- 500000`, processor seconds, both at once on a busy machine | Before | After |
|---|---|---|
| The log's thread | 16.2 | 3.8 |
| All threads. After, freeing is not counted, which is about 1.9 more. | 16.2 | 12.3 |

## The leader's link

A run that was early went to the leader, which proposed it as its own, and so sent it back to the follower that had it.

| Option | Verdict |
|---|---|
| Each sender keeps to one replica | Not built. A group of one stream would have one replica check every signature. |
| The machine parks early runs | Not built. Tens of megabytes of replicated state. |
| **The follower lends its own batch, and the leader commits it in its turn** | Chosen. The log spares a follower its own batches already. The leader now sends 1.2 times what it receives, and had sent about 1.7 times the copy. |

## The pause

In a rush some refusal is always unconfirmed at the freeze, so the promise never covered the rest. The remainder now brings the 256 with the latest deadlines. They follow from the frozen group, so a new leader or an owner's parcel sends the same.

With those three changes, on the same 100 machines, the handoff took 47.3 s and the pause 43 ms.

## The long tail

The last 10 s of that run were one sender at 13 MB/s, with the target idle. The longest stream had gone to the source's leader, and each sender had 20 requests under way. Alone and with 60, one sender carried 25 MB/s over 80 ms and 0.1% loss.
So the longest stream now goes to a follower, followers have 40 requests, and a checkpoint begins at half of what stops a copy.

A first version let all 100 requests gather at the slowest of the target's replicas, which takes 64. In both of its runs the first pass broke off, and the handoffs took 57 and 71 s, on a machine that waited for its host. The second had half as many requests again.
Each sender now keeps to 21 for each address. Behind one balancer that is also all that a lone sender has, where it had 60. On 100 machines the handoff then took 45.6 s, where it had taken 54.5 on the same machines with another seed. The followers' senders now wait more for their link than for the target.

A wrong guess: that purges which cite the run before made runs wait for each other. They do, but the lab's purges all come at the end of their streams. A history with many quick retractions has not been measured.

## Costs

| Processor time of all three of the target's replicas, two cores each, two runs at a load of 20 | Target | µs |
|---|---|---|
| A commit of `scenarios/extra/copy.toml` | 20 | 14, 14. It was 25 in one run with four cores each, under a profiler, over a window that outlasted the copy. |
| A member, of 300,000 with no messages | 60 | 51, 55 |

With `scenarios/extra/full-house-handoff.toml` a target's replica peaked at 1,630 MiB.

## A standby and a backup

| Measure, from `standby.toml`'s first group | Target | |
|---|---|---|
| A handoff to the standby, with 0.5, 5 and 20 million commits, once each. 50 million were not run. | 2 s | 0.36, 0.39, 0.40 s |
| Join p99 with neither, on three seeds in turn: 2 million commits, two cores, 15 s | | 31.3, 25.3, 26.4 ms |
| With a standby | a tenth more | 26.0, 25.5, 28.1 ms |
| With a first backup that then follows | a tenth more | 28.0, 26.6, 28.7 ms |
| Restoring, starting and reopening 10,000 groups, in a debug build on a busy machine, once | 60 s | 7.3 s |
