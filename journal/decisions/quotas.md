# Quotas

**Problem.** They must let a busy bot work, keep 5,000 raiders from filling the disk, and count only a member's own writes ([K119](../bugs/K119-the-memory-share-counts-hidden-circles.md)).
By calculation the busiest author of `firehose.toml` writes about 10 MB in 35 s.

| Option | A raid of 5,000 stores | Verdict |
|---|---|---|
| One quota for all, of 32 MiB | 160 GB | Bounds nothing |
| A pool for an invite's newcomers | The pool | Shows what others write in hidden circles, and raiders use up the honest ones' part |
| 64 KiB for everyone's first day | 0.3 GB | No bot can be tried out |
| **For the first day, four quotas divided by the roster, and at least 64 KiB** | 1.1 GB at worst | Chosen. The roster and the time of joining are in the fold, so it takes no memory and shows nothing hidden. |

A newcomer's message is at most a sixteenth of their quota. Otherwise 17 raiders' messages make every honest first screen 1 MiB.
Raiders who wait for a day have whole quotas, and only their group's share stops them. Joins of circles are not counted, but newcomers' circles have a smaller share ([K510](../bugs/K510-raiders-join-each-others-circles.md)).

**Where it is counted.**

| Option | Verdict |
|---|---|
| Where a request is let in, as the disk's reserve is | Three replicas give three quotas, and a home that repeats an entry uses up its user's. That is why the reserve's allowances were not reused. |
| In the replicated state | Exact over restarts, but each commit pays for a persistent map, and each checkpoint for its rows |
| **As each replica applies an entry, beside the state** | Chosen. Once for each entry, and the same everywhere. A restart forgives what its log no longer holds. |

What a replica has let in and not applied counts too, or each raider could have megabytes in the log at once. A tally fades exponentially, so it is one number and a time, and needs no timer.
A row takes 80 bytes, and is dropped an hour or two after one short message. An idle member or a joiner has none. Circles need no count, since the rosters have it.

**Measured** by `scripts/measure-raid`, once, on 32 cores with a load of 80 to 130 from other work. Honest joins came directly at 100 a second, each on a new connection.

| | Median of each 10 s | p99 of each 10 s | Failed | Stored |
|---|---|---|---|---|
| No raid | 11 to 13 ms | 23 to 58 ms | 0 | 1.6 MiB |
| 5,000 raiders | 21 to 58 ms | 65 to 179 ms | 0 | 260 MiB and 5,159 circles, with 61 MiB of memory |

`clear-raid` then took 8 s. In another run, 14,800 ordered writes through a home were counted once each.
In a profile of `extra/steady-commits.toml`, quotas and blocks had at most 56 of the servers' 7,019 samples outside the kernel.

**Addresses.** A balancer's one address must not lock everyone out after an upgrade. No stranger calls from loopback or a private network, so by default those are proxies and are not counted, and only they are believed about `X-Forwarded-For`.
A household has a /56 of IPv6, so counting by /64 would give it 256 quotas. The PROXY protocol was not built, so behind a TCP balancer that hides addresses only tokens limit registrations.
