# A leader is judged by real proposals

**Problem.** Raft keeps a leader for as long as its heartbeats are answered. Two faults leave those alone and hold commits up.
A leader that received no packet over 1,400 bytes kept the lead for the whole fault: 73 of 150 joins a second got in, with a median of 12 s.
One whose syncs took 500 ms kept it for 4 to 5 s, until the replica's own comparison of disks had made four looks.

| Option | Verdict |
|---|---|
| Give up the lead whenever a replica is `Unfit::Behind` | Not built. That state also follows any election or backlog, and it does not say that another would do better. |
| Step down after two looks at the disks, and not four | Not built. Looks are a second apart, so it takes up to 2.25 s, and it misses the packets. |
| The leader steps down when a follower says that its proposal is late | Not built. A follower that cannot send large packets would unseat each leader in turn. |
| **The same, once the follower has sent as many bytes to another voter in a quarter of the time** | Chosen |
| **The leader times its own sync against each follower's acknowledgement, which reports that follower's longest write** | Chosen |

Both are comparisons, so a fault that all share moves nothing. The leader that is found out declines the lead for 30 s, so it cannot circle.
A replica whose own writes took 250 ms is not handed a log back.

**Results**, in simulated time (`log/tests/log/fitness.rs`): a write that meets a leader with no large packets takes under 1.4 s, and does not fail.
A leader with syncs of 500 ms is replaced within 2 s, whichever replica proposes.

**Wrong guesses.** At first a proposal was late after 600 ms. One sync of 900 ms then moved the lead, which a test of hiccups forbids. So it takes a second, or two slow syncs.
A follower whose own link had just cleared then blamed its leader. So it also sends the leader a fresh probe.
I expected the slow leader's own callers to be served throughout. Once it has handed over it must sync the new ballot, and turns them away meanwhile. They go to another replica.

## A slow disk's callers

A replica answers only from entries that its own disk holds, so its callers wait for a slow one, leader or not. It yielded them after four looks, a second apart.

| Option | Verdict |
|---|---|
| Apply what is committed without waiting for the own disk | Not built. A slow follower would then cost nothing. But the leader keeps only three requests under way to it, and a checkpoint could be ahead of the log. |
| Look four times a second | Not built. An idle server would pay for it. |
| Turn only requests away at first, and keep the trunks | Not built. A far home needs two round trips to try elsewhere, which is longer than the sync. |
| **The writer tells of a second slow append in a row, or of one that has taken a second** | Chosen. The replica then compares disks at once. That is the leader's own rule, so one hiccup still moves nothing. |

In simulated time it yields within 1.25 s, with syncs of 500 ms or of 3 s. Rolls and trims do not count, since they are slow on any disk.

On real processes, in `extra/zones-slow-disk.toml`, whose syncs take a second, it yielded after about 1.3 s. The longest join stayed at 1.4 s, since there the slow replica leads, and turned callers away already once it had handed over.
That scenario misses `recover_s` before and after, at 3.9 to 4.1 s: the replica takes that long to serve again once its disk is quick. That was not traced.
