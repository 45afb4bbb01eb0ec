# A commit in one round trip

**Problem.** On 90 machines a commit at a busy authority took 30 to 45 ms, with 12 ms between its replicas. Two requests in three
reach a follower, where a commit crossed four times: proposal, entry, acknowledgement, and news of the commit. Each batch cost ten
messages and passed through many short tasks, all of which queued behind joins on the live threads. At rest, 2,000 commits a
second took 2.6 cores, of which signatures, hashes and folds were under a fifth.

## A follower commits by itself

With three replicas, the leader and one follower are a quorum. So the leader reports its own syncs, on the call that each follower
already keeps open, and the follower compares them with its own. openraft's requests that carry only news of a commit are dropped.
A write now takes exactly one round trip at any replica in simulation, where a follower's took two, and a batch costs eight messages.

It looked free, and has three catches. Each has a test in `follower_commits.rs` that was seen to fail without its mend.

| Catch | Mend |
|---|---|
| The leader reports, and returns with an empty disk. It asks the follower, who lacks the entry yet. The entry then arrives late, and the follower commits what the other two may elect away. A leader's own commit has no such hole, since a dead leader counts no acknowledgement. | A report lapses when its sender asks where the follower stands. |
| A follower acknowledges before the leader knows, so a read at the leader is stale. | A read waits for all that the leader has synced. |
| That entry may die with its leader, and an idle log would never reach its index. | Such a read begins again when the leader changes. |

The first is an addition to the start rule. `commit_model.rs` tries every order of events with one restart: over three terms it loses no commit in
2,354,181 states, and loses one without the rule. The suite runs two terms. Unsynced entries and old disks are not modelled. 300 seeds of the log's own campaign, with old and
empty disks, lost nothing. Dropping a request is safe for openraft's reads: it credits a sending time only when a later request's
entries are acknowledged (`inflight_append_queue.rs`). Answering such requests locally would have faked a quorum, and was not built.

## No echoes

In a copy the target's leader sent 72 MB/s, all that its link had. Two thirds of the commands had come from the followers, and each got
its own back. They are now left out, which by arithmetic takes what a leader sends from twice the log's bytes to four thirds. A follower
that has given the batch up says so, and gets it in full. The gain in a copy was not measured by itself.

## Threads

Consensus has one thread, with its connections, so its tasks wake no other. Each applier has one too.
On a busy machine, with `ceiling.toml` cut to 6,000 joins a second for 8 s, one binary, in turn (several runs were void):

| | Authority's µs a join | Commit p99, s |
|---|---|---|
| Both apart | 938, 1,041, 1,010 | 0.4, 0.7, 0.7 |
| Both on the live threads | 986, 972, 979 | 1.6, 0.9, 2.4 |
| Only consensus apart | 1,057, 974, 1,098 | 1.1, 1.2, 7.2 |
| Only the appliers apart | 1,013, 958, 825 | 4.3, 3.3, 2.0 |

So they save no processor time under load. They stay because commits no longer starve behind requests.

## 2,000 commits a second on one core

`scenarios/extra/steady-commits.toml`, cut to 11 s, on a quiet virtual Zen 5 machine of eight cores, in turn. Cores are those of the three
replicas together. The builds had no link-time optimization.

| | Cores | Switches a commit | Commit p99, ms |
|---|---|---|---|
| `0a8178e` | 2.81, 2.79, 2.63 | 13.4, 13.6, 11.9 | 9.2, 8.9, 10.5 |
| With the threads | 2.65, 2.25, 2.73 | 9.9, 7.8, 9.7 | 10.3, 10.4, 9.9 |
| And a follower's own commit, as kept (with other changes of that hour to decoding and state) | 2.20, 2.37, 2.61 | 7.8, 10.5, 9.7 | 10.0, 8.4, 9.8 |
| That with no beat for signatures | 3.44, 3.12, 3.49 | 16.1, 15.3, 15.1 | 6.4, 5.6, 7.2 |
| A beat of 1 ms, not 3 | 3.17, 3.20, 2.71 | 14.2, 14.0, 10.0 | 7.2, 7.0, 10.8 |
| No beat, and one batch in flight | 3.23, 3.14, 3.27 | 14.4, 14.9, 13.5 | 6.8, 7.0, 8.8 |

The second design was one group commit for the whole log: the leader lets batches in only once in each round. On such a machine again, in turn:

| | Cores | Commit p99, ms | One connected write, median ms |
|---|---|---|---|
| `c44e03b`, with link-time optimization | 2.47, 1.94, 2.15 | 9.6, 8.8, 8.0 | 4.0, 3.1, 3.3 |
| `b47d1f3`, with it | 2.26, 2.08, 2.07 | 10.5, 8.1, 8.1 | 3.4, 3.7, 3.2 |
| As kept, without it, as are the rest | 2.58, 2.48, 1.84 | 12.8, 9.2, 9.3 | |
| Rounds of 2 ms, no beat | 2.78, 2.59, 2.44 | 14.2, 10.4, 10.0 | |
| Rounds of 4 ms, no beat | 1.71, 1.97, 1.85 | 12.9, 10.7, 13.0 | |
| Rounds of 4 ms, and the beat | 1.84, 1.80, 1.48 | 17.3, 14.0, 12.9 | |
| Rounds of 8 ms, and a beat of 7 | 1.35, 1.23, 1.09 | 23.6, 23.8, 23.5 | |

So on loopback this build costs what `c44e03b` did, and a lone write is no quicker: a round trip there is a small part of it. That write was not profiled by
itself. Rounds of 4 ms in place of the beat are the thing to try next. They were not measured under joins, where the beat also fills batches of signatures.
These variants were switches of a few lines, and are in no commit.

**Both targets are missed, and they pull against each other.** A round of the log costs about 1.1 ms on the three consensus threads and 0.7 ms in three
syncs, however little it carries. The profile of those threads is flat: 70% in user code, of which tokio and futures 19, openraft 9, HTTP/2 and TLS 14,
and no function over 2.2. openraft alone, kept hot, takes 53 µs for a write. So the cost is probably that of running a long path cold,
once after each sleep of a virtual processor; no counter of cache misses was at hand to show it. One core would take rounds over 8 ms apart, and 4 ms rounds
at most 2 ms apart. The beat stays at 3 ms: joins gain more from the core than from the milliseconds.

Not built: files zeroed in advance. Alone, a sync of 500 bytes took 69 to 122 µs of processor time in place of 123 to 192, and one disk operation fewer. That is about a
twentieth of the total, and the lab's power cut, which goes by a file's synced length, would no longer see the log.

**Wrong guesses.** That context switches were the cost: a quarter fewer changed little. That the beat was idle at this load: it already held the log to
250 to 400 rounds a second.

## The firehose

`firehose.toml`, cut to 11 s of its last step, on 32 Zen 5 cores that other work shared. Thousands of commits saved a second, in turn. A third
round met a load of 47 to 67, gave 29 and 55 for the first two rows, and was cut short.

| | Saved |
|---|---|
| `c44e03b`, with link-time optimization | 148, 134 |
| `b47d1f3`, with it | 161, 141 |
| Without it: the applier on the live threads | 94, 96 |
| On a thread of its own, as kept | 113, 64 |
| That, publishing every 20 ms in place of 2 | 110, 98 |

**The target of 2.5 times is missed, at about 1.05**, and these runs are too noisy to rank the last three rows. Each replica's applier is busy all the time, at 8.7 µs a commit
in the profiled run, where the target leaves 2.8. Its profile is flat: lookups in the persistent maps a fifth, warming the rosters a tenth, `memmove` 9%, SHA-256 7%.
Consensus has about a sixth of the appliers' time. So only applying streams side by side would lift it, which was not built. The servers' live threads would then bind, at about 60 µs a commit, as
would the generator, which took half of all processor time.
