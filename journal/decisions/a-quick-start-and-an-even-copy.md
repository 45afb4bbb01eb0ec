# A quick start, and an even copy

**Problem.** Three budgets of `full-house.toml` were [missed on 100 machines](../runs/a-full-house-on-separate-machines.md).

| Seed 45, once each | Budget | `940b664b` | `a9824494` |
|---|---|---|---|
| Whole handoff, s | 40 | 45.6 | 38.6 |
| Calm again, s | 5 | 10.3 | 3.6 |
| Longest pause in writes, ms | 500 | 603 | 323 |

The second run has other changes too, among them cheaper applying. The handoff's margin is less than its spread between earlier seeds.

`scenarios/extra/full-house-restart.toml` shows the first two on one quiet machine of 32 cores, with four for each replica. The first row is from another such machine, with timers in the code.

| | Handoff, s | Calm again, s | Of that, loading |
|---|---|---|---|
| Traced | 46.1 | over 7.9 | |
| `5f5656aa` | 41.7 | 8.1 | 5.4 |
| `ee5cf49d`, which adds only the dealing, the loading and fewer views | 37.3, 36.1 | 3.7, **5.01** | 1.9, 1.8 |

The longest pause there rose from 98 ms to 152 and 151, and the median of a short direct rush from 22.1 to 24.4 ms. Each old figure is one run, so neither is shown to be a cost or to be none. The traced run paused for 133 ms.

## Calm again

The budget waited for the killed replica to serve: 6.2 s to load its checkpoint, on under two of its six cores, and 4 s to apply what had come since.

| Where the loading went | Now |
|---|---|
| After a copy nearly half of a roster lies in a table's later changes. Those were sorted by key, where a map is in the order of the keys' hashes. So the threads' maps overlapped, and one thread hashed them all again to merge them. | All rows are sorted by their hashes first, and the parts merge at once |
| Decoding, the pages of names and the index of names followed each other | Side by side, on the pool that folds imports. The scoped threads are gone. |
| The last checkpoint was still of an incoming copy, whose circles' members were each sought in the roster alone | Together, on all cores |

`cargo bench -p guildhall-machine --bench start -- STORE`, with 6.8 million commits and six cores of a busy machine, went from 6.7 to 7.7 s to 2.7 and 2.8, and from 11 processor seconds to 7. Its peak of memory rose from 990 MB to 1,080 and 1,130.

A replica that applies its backlog also no longer publishes a view every 2 ms. That was not measured alone, and the catch-up shows no clear gain: 2.7 s before, and 1.9 and 3.2 after.
It probably follows how long ago the last checkpoint was. More frequent ones were not tried.

## The pause

It was never the large group's, which paused for 280 ms at most. It was single commits of quiet clubs. In the worst run those began when the killed replica was *started*, and not when it died.
Its port took connections while it loaded, and answered none, so callers waited out a timeout where a dead replica refuses them at once. It now binds first, so that a bad address still changes nothing, and listens once it can answer.
What that gains alone was not measured.

## The copy

Two guesses were wrong: that the senders' long wait "for the link" was the link, and that the copy waited for checkpoints.

| Traced, seconds of a first pass of about 42 | Leader | Follower | Slowest follower |
|---|---|---|---|
| Applying, with its wait for the threads that fold | 31.7 | 36.3 | 39.1 |
| Each of the two large senders' waits for a place there | 0 | 0 | 25 |
| Waits for a checkpoint | 0 | 0 | 0 |

Each follower checked two fifths of the signatures, however far behind it was. Now every other request goes to the replica with the fewest under way.

| Option | Verdict |
|---|---|
| Always the freest | Not built. A slow replica would fall behind without bound, and the leader seems the freest even when its link is full. |
| Check signatures at low priority | Not built. A busy target would starve the copy. |
| **Half in turn and half to the freest, with a third at most for the leader** | Chosen |
| With that, [places in the log by arrival](places-by-arrival.patch) | Built, and passes the handoffs' tests, but never timed, so left out. The longest stream still ends 5 to 12 s after the others, probably because each stream waits for only one place at a time. |

The profile of the fold is now flat: its largest parts are hashing, the index of circles and decoding, and none is a fifth of it.
