# A compact roster

**Problem.** A row of a roster took 324 bytes, and a member with two circles 1,300. With ten million members a replica started in 19 s, and a whole checkpoint took 49 s and doubled its memory.
The aims were 100 bytes a row with its indexes, a start in 5 s, a join in 40 µs at each applier, and a cheaper import, all with the same roots.

**State.** Memory, the start and the checkpoint are done. **Applying and importing are no cheaper, and by themselves 6% and 12% dearer.**

## Options

| Option | Verdict |
|---|---|
| An index in memory, and rows on disk | A prototype took 60 bytes a row, 48 of them for a leaf's hash and place. A cold row takes 110 µs, so applying would need a stage that fetches ahead, and every reader a way to fail. Not built. |
| Flat tables that change in place | A prototype applied a join in 35 to 40 µs. But readers, undo, checkpoints and imports all rely on views that cost nothing to keep. Not built. |
| Packed lists of 8 to 16 rows, with no hash inside | The least code. Each edit and each proof would hash 6 to 11 rows again, about 5 µs. Weighed on paper. |
| Pages of up to 64 rows, with 16 hashes | Built first. 66 bytes a row in a group with two circles each. The 15 hashes above a page's cells were 5% of applying. |
| **Pages of up to 40 rows, with 8 hashes** | Chosen. About 4 bytes a row more, by arithmetic, and half as much to copy and hash. |

A row's content is smaller than its hash and place would be: 42 bytes in a circle, and 71 with a name and a home. That is why memory can hold all of it.
The trie above the pages is as it was, so views are shared as before, and nothing waits for a disk. The price is that a lookup returns a copy, and that an edit hashes its cell's other rows again.

| Part | Bytes | How |
|---|---|---|
| A home in a row | 2, from 32 | A place in one table for the process. It has 8,192, and a home that finds none is written out. |
| The index of names | 5 a name, where 112 were counted | The start of the key's hash, by position. The few rows there show where they were named. |
| The index of circles | 40 a user, where 112 were counted | The same map without hashes, of numbers that each replica gives its circles |

The stored format has not changed: the earlier build loads these checkpoints. A base and its names are now written as they are encoded (`Store::commit_with`), and read a share of the keys at a time.
A footprint counts twice what the maps take, since the last checkpoint's view keeps its own version of each page that has changed.

## Measured

`STORE=dir cargo bench --bench rush -- 10000000 0` makes the state, and `--bench start` loads it. It has no history, and a real start also replays its log.
The builds ran in turn on a quiet AMD EPYC with 32 cores, with no link-time optimization. "Before" is `c348da2e`.

| Ten million members, with names and homes | Before | After |
|---|---|---|
| Bytes a member, with the index of names | 400, on real processes | 94; 119 to 124 resident, with the whole process |
| Loading, on eight threads: s | 10.5, 6.9, 6.8 | 3.7, 3.7, 3.7 |
| Its processor s | 63, 35, 35 | 26, 26, 27 |
| Memory at its peak, GB | 7.2, once, on a busy machine | 2.2, 2.2, 2.2 |
| A whole checkpoint, on one thread: s | 49, on another machine | 14.9, 15.1, 14.5, with no new peak |

| One replica's machine, with two circles for each member | Before | After |
|---|---|---|
| `rush 200000`: µs to apply and publish a join | 64, 66, 63 | 72, 68, 64 |
| µs for a message | 7.0, 7.7, 7.4 | 6.2, 6.0, 6.6 |
| `copy 300000`: processor s, without freeing or checkpoints | 12.2, 11.8, 11.8 | 13.4, 13.5, 13.1 |

Only the later `rush` gives its members homes.

A recovery key adds 16 bytes to each of a member's rows, so a group without circles then takes 110 a row.

| Real processes: three replicas on a busy machine, one run each | Before | After |
|---|---|---|
| 1,000 joins a second, with 60,000 members and two circles each: µs on each applier | 83 | 81 |
| 300,000 such members are handed off: the target's processor s | 87.7 | 87.9 |
| Of those: folding on the pool; checkpoints, freeing and signatures | 21.5; 40.0 | 30.1; 31.6 |

"After" also has other changes to the log of that day.

## What stands in the way

An applier's profile is flat. Editing three rosters is 35% of a join, and about 22 points of that are the pages' own: other rows of the cell, and a page's 41 rows at each split. What they cost is about what was saved in freeing and publishing.
The index of circles is 9%, waiting for memory 7%, appending to blocks and retries 6%, and no other part over 4%. So 40 µs needs the tables that change in place, and one view for many joins.

An import hashes each row's path on all three replicas, since each commit's root must be checked, and all must refuse a false one alike. That is 17% of the target, and signatures about a quarter.
Having the proposer check them alone would save the paths but not the edits, and add a fourth fold. Having each replica check a third needs a verdict through the log before the promise. Neither was built.

Half of a whole checkpoint is finding each name's row, in the order of positions.

## Found on the way

- **K2040.** A checkpoint is due after four times the last one's size. That counted a new base, so after one of ten million members the next was 13 GB of log away, with all its blocks in memory. Large rosters' bases and names are no longer counted: changes of their own size have paid for them. Found by reading.
- The task that follows members' homes listed a whole roster at each start. A difference between two maps is now an iterator.
- The simulation compares replicas by their `Debug` forms, and took two numberings of the same circles for a fork.
- A founding left room for two edges of a refusal, less the new group itself. With 1 MiB that could stop an older group's messages.
