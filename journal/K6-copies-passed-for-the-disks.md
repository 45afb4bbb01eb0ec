# K6: old copies passed for the disks themselves

**Found by** the independent check, and again by the tester of disks, a model.

**How it showed.** Two or three replicas that were put back to their own earlier copies served that state, and forked. A former authority on such copies gave receipts for writes
that were not saved. With one replica lost and one on a copy, commits that only those two held vanished with no sign (part of K67).

**Cause.** A copy bears the same stamp as its original.

**Fix.** `wal.index` is a new file each time that it is written, so it can hold its own inode number and time of birth. A copy has others. It stays a copy, also across
restarts, until it has caught up. One copy beside two originals catches up as before. With fewer than two originals the gate stays shut and **nothing is held**, since the copies may be
the latest, as after a move. The operator goes back to the originals, or restores from one, or runs `guildhall server confirm-copies`. That gives the history
[a new name](K1-two-histories-mixed.md), so if the word was false, the true disks can still not be overwritten.

The inode number alone is not enough: ext4 gives a copy the number that the removed original has just freed. The device number is left out, because it changes when a disk is moved.
The time of birth counts only where both readings have one. The index also names its last segment's file, since `rsync` from a recent snapshot replaces only that.

## What cannot be closed

| Case | Why |
|---|---|
| Two or three disks are rolled back block by block, or whole machines are | Every bit that the replicas can read is one that a power cut at that moment would have left. Whatever they do after a power cut, they do here, and after a power cut they must serve. Only a party outside can know better. To wait for one would let a dead home stop the group. |
| The same is done with hard links, or by overwriting a segment in place beside an index that has not changed since | The files are the very ones, with what they held then. The index changes at each start, stop and checkpoint, and hourly. |
| The originals come back after the server has moved on to copies | The same: they are the very files, as they were when the replicas stopped. Mixing them with the copies is refused only if the copies were confirmed together. |
| One disk is lost and one is rolled back so, or has a flipped bit in a last write whose mark a power cut took | The third may know that it lacks entries only if it was up. The promise is for one fault at a time. |
| Backups that 0.3.0 or earlier wrote | They do not say which file they were. Taking them all for copies would stop every upgrade at a command. |

The first and fourth are expected failures in `crates/server/tests/known/snapshots.rs`, and the last in `crates/guildhall/tests/known/old_backups.rs`. Such a server still stops a group once it is shown a head or a chain that it has lost.

**Tests.** The last four of `crates/log/tests/log/histories.rs`, and `slips::three_copies_are_served_only_on_the_operators_word` on real processes. Each failed without its check.

The tester's script `disks/2` passes, with and without its trigger.

**Cost.** One command after copying the files of two or three replicas at once, and earlier backups then no longer replace a replica. On a file system whose inode numbers
do not outlast a mount, it is needed after each stop of two replicas. Two tests and the outside check, which roll a server back on purpose, now give that word.
