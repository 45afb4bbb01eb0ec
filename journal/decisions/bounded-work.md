# Work that follows what a request changes

## The problem

Four reports had one cause: something was kept as a list, or saved whole, and so cost what the server
held and not what had happened. `crates/replica/src/costs` reproduces them on one machine with a real
store, counting memory in the allocator and the bytes of new files. The test profile was used, on a
32-core machine that was busy with other builds. Counts of bytes are from one run each.

| Case | Before | After |
|---|---|---|
| 500,000 messages purged 50,000 times: peak memory through the checkpoint | 4,946 MB | 58 MB |
| One read while 20,000 purges wait for a checkpoint: bytes allocated | 561 kB | 84 kB |
| A group of a million, 8 rounds of 20 joins, a retraction and a checkpoint: bytes written | 440 MB | 0.15 MB |
| The same: time | 9.9 s | 8 ms |
| Applying a founding, with 100 groups; with 12,000 (three means of 20) | 15 to 16 µs; 4.6 to 4.9 ms | 10 to 12 µs; 16 to 20 µs |
| One founding and its checkpoint, with 100 groups; with 12,000: bytes written | 184 kB; 9.0 MB | 1,958; 1,958 |
| 120 MiB of the largest messages: peak memory; memory still held | 144 MB; 28 MB | 81 MB; 0.3 MB |

The first case was also run once on three real processes of the debug build: 17 s for the messages and
1.7 s for the purges. The replicas peaked at 202, 210 and 289 MB, and at 63 MB in the 15 s after a
`kill -9` and a start. The report had each above 2 GiB, both times.

The options that lost, below, were reasoned about and not built.

## Purges

A stream kept each purge until the next checkpoint, which listed every block of every purge before it
removed duplicates. Removing them sooner would have mended the crash only: each read still walked the
list, and each checkpoint read all 7,800 blocks again.

- One map of ranges, each with its purge, is not enough. A slot must name the *first* purge that covers
  it, or replicas that checkpoint at different moments serve different bytes, and the moment depends on
  hidden circles. So ranges of different purges cannot merge, and a purge of everything would walk them
  all, every time.
- So there are two maps: the merged union, in which a purge finds its gaps, and the gaps that are not
  stored yet, each with its purge.
- Keeping the union for good would cost memory for every retraction ever made. Dropping it at each
  checkpoint would let a repeated purge read the whole stream again. Ranges of a block or more are kept,
  and saved. A shorter one costs at most two blocks to repeat.

## Checkpoints

- **Finding what changed.** Sets of dirty keys need a line at every place that changes a view, and a
  missed one loses data silently. A diff of two persistent maps needs none. `imbl`'s skips shared
  subtrees, which a test checks by counting comparisons, and a Merkle map skips equal hashes.
- **Storing a roster.** Pieces by key prefix make one join rewrite a piece. Keys are hashes, so 10,000
  joins touch most pieces of a million-row roster. A base with deltas writes each change once, and a new
  base when the deltas outweigh the old. The same table serves the directory, accounts and stream lists.
- **Erasure.** That alone would not have helped: `erase` rewrote every pack with any dead value, and a
  replaced header can share a pack with anything. The store now knows which spaces each pack has dead
  values of, and a purge erases only its stream's. A start, a refill and a migration still erase all.
- **Migration.** A checkpoint of format 1 is read by frozen types, and the first checkpoint replaces all
  of it in one batch. Migrating while opening would have needed free disk in order to start.

## Retention and refills

Retention walked every stream every 5 s, and awaited one commit at a time. With 1,000 circles due and a
disk of 20 ms, other groups missed their time. It now follows the diff of views, keeps a timer for each
stream, and takes the groups in turn, 512 streams to a round.

A refill used to put checkpoints off, so that the leader would not trim what the follower needed. Only
the trim has to wait. One that erases waits 15 s at most, which keeps the 35 s and gives a round of the
refill at least 20 s. A first round that is longer is followed by one with less to fetch. A server whose
*empty* round takes over 20 s could not finish a refill while purges never pause. Keeping trimmed entries
in memory for the follower would close that, and was not built.

## What the count of memory found

I expected the test of the largest messages to pass, and it did not: the view that the next checkpoint
is compared with kept all the blocks of the last one. Looking for more of the kind:

- An open block stayed in memory until it was full, and was saved whole with each change: 3.6 MiB in each
  of a member's 1,024 circles. One over 32 KiB is now stored under its own key before it is full. A
  separate key was the first design. It needed a fallback read, a removal and a repair of its own, and a
  checkpoint could have removed what a refill had just put there. One key with the rule "never replace a
  block by a shorter one" needs none of that. Sixteen such circles now hold 105 kB.
- A stream forgot its retries only when it was written again: 2.6 MB for 50,000 messages, now 24 kB.
- Reading ahead, a reader's held blocks and a refill's flushes counted blocks, which can have 3.8 MiB.
- A group's refusals were saved whole with its key: 1.4 MB for one more beside 19,800, now 569 bytes.
- The daily check of the store held the lock that erasure needs for its whole pass, and erasure ran at
  low priority.
- After a start, a stream had forgotten that it had purges, so a retry could put purged text in the log
  with no erasure to follow.
