# A million members in 4 GiB

**Problem.** A row counted 640 bytes, and a target took a copy only into a quarter of its memory. So a million members with two circles each needed replicas of 7.7 GB.

| Change | Resident kB in `cargo bench --bench rush -- 1000000` |
|---|---|
| Before | 1,890,000 |
| A subtree of up to eight rows is a list, whose inner hashes are computed when needed. With it, retries in shared tables. | 1,717,000 |
| The index of circles is a B-tree. The hash trie's nodes have a fixed size. | 1,556,000 |

Those include unsaved blocks, and an allocator that rounds up more than the server's. No root or proof has changed.

A row now counts 352 bytes, and names and indexes count by themselves, so that group counts for 1.4 GB. A target takes three eighths of its memory, which is what one group can grow to:
before, a group could outgrow every server of its own server's size. Below 2 GiB the part falls to a quarter, since [caches and logs do not shrink](memory-of-a-copy.md).

| Not built | Why |
|---|---|
| Rows inside their lists | Each new view would copy six rows, with their names, for each join |
| A smaller row for circles | It would save about a third, but every lookup returns a whole `Member` by reference |

## On real processes

`scenarios/extra/million-moves.toml`, cut to 100 s: 500 joins and 500 commits a second, and a handoff. Every server ran under `ulimit -d` of 4 GiB, on one machine of 32 cores. In one run every gate held.

| | |
|---|---|
| The source at its start; after a minute | 1,190; 1,560 MiB |
| The target at its peak | 2,104 MiB |
| The handoff; its pause | 73 s; 65 ms |
| Join p99: calm; at the switch | 29; 73 ms |

Two runs on a busy machine peaked at 2,088 and 2,234 MiB, and did not finish the handoff in 73 and 123 s.

Memory is **not shown to level off**. In its last 20 s the target grew by about 2 KiB a join, of which the rows and their indexes explain 1.4.

## The copy's cost

The target was 60 µs for a member, from 114. **It is missed:** the target's replicas took about 350 s for three million rows, which is 115 µs each. That copy had circles and a rush beside it, and the earlier one had neither.
A message's cost was not measured again.

| Share of the target, with 200,000 members on a busy machine, % | Before | After |
|---|---|---|
| Folding, with a root for each join on each replica | 25 | 30 |
| The rules that span streams | 30 | 20 |
| Signatures | 20 | 26 |

"After" counts the outsiders in place of listing them, and seeks each of a run's users once, in order. Those are one profile each. What is left is the three folds: each join's root must be checked, and all replicas must refuse a false one alike.
