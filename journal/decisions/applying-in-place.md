# Cheaper applying, and what it bought

**Problem.** A join should cost the authority half of what it did at `065a8f4b`, and the firehose should reach 280,000 commits a second. **Both are missed.** The changes below and [the leader's beat](one-beat.md) leave the cost where it was.

Builds ran in turn on 32 cores of an AMD EPYC, with the scenarios cut to 8 or 10 s. The cores waited up to 229 s for their host during a run. "Now" also has certificates, moderation and light trunks.

| | `065a8f4b` | Now |
|---|---|---|
| `ceiling.toml` at 3,000 a second: the authority's µs a join | 1,576, 1,520, 1,488 | 1,500, 1,491, 1,545 |
| Its join p99, ms | 86, 61, 139 | 56, 40, 60 |
| At 5,000 a second | Not run | 4,355 served, and deadlines of 8 s missed |
| `firehose.toml`: thousands of commits a second | 127, 151, 113 | 141, 105, 141 |
| `steady-commits.toml`: p99, ms | 8.0, 8.1, 10.2 | 7.9, 9.7, 56 |
| Its cores | Not reported | 1.2, 1.4, 1.5 |

The p99 of 56 ms was not explained.

## Where the time goes

| Share of the three replicas past capacity, % | Joins, at 815 µs for each that was offered | Firehose |
|---|---|---|
| Applying | 23 | 25, and each applier has a full core |
| Requests and answers | 28 | 14 |
| Checking signatures | 14 | 29 |
| HTTP/2 and TLS | 13 | 8 |
| The log and its files | 10 | 11 |
| Checkpoints | 4 | 6 |

So free applying would not halve a join. The firehose uses 12 of its 18 cores, so appliers that did not bind would give about 210,000.

## Each change

In `cargo bench --bench rush`, with the builds at once on one core of a busy machine.

| Change | Applying a join | A message |
|---|---|---|
| Turns, hashed names and warrants, together | 4 to 6% more | Not measured |
| Views share the tables of retries, and small subtrees are lists | 3% less, and 17% less to publish | 18% less |
| A thread remembers the last key's path, and the group's roster is fetched with the circle's | 1% less | 15% less |
| A circle's own roster says who is inside | None | 5% less |
| The index of circles is a B-tree | 5% less | None |
| **Those four** | **5% less** | **38% less** |

[An earlier entry](the-cost-of-a-join.md) turned shared tables down, because a view can fork. The rule is short: a view holds a length, and one that finds rows beyond it copies its own first.

**The wrong guess** was that a message's gain would show in the firehose. Part of it only paid for certificates, whose check seeks each author in the group's roster too.

Not tried: applying a command's streams on several threads, and nodes in an arena, whose copies count no references.
