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

## What is not closed

| Case | Why |
|---|---|
| Two or three disks are rolled back block by block, or whole machines are | Every bit that the replicas can read is one that a power cut at that moment would have left. Whatever they do after a power cut, they do here, and after a power cut they must serve. Only a party outside can know better. To wait for one would let a dead home stop the group. |
| The same is done with hard links, or by overwriting a segment in place beside an index that has not changed since | The files are the very ones, with what they held then. The index changes at each start, stop and checkpoint, and hourly. |
| The originals come back after the server has moved on to copies | The same: they are the very files, as they were when the replicas stopped. Mixing them with the copies is refused only if the copies were confirmed together. |
| One disk is lost and one is rolled back so, or has a flipped bit in a last write whose mark a power cut took | The third may know that it lacks entries only if it was up. The promise is for one fault at a time. |
| Backups that 0.3.0 or earlier wrote | They do not say which file they were. Taking them all for copies would stop every upgrade at a command. |

The first and fourth are expected failures in `crates/server/tests/known/snapshots.rs`, and the last in `crates/guildhall/tests/known/old_files.rs`. Such a server still stops a group once it is shown a head or a chain that it has lost.

**Tests.** The last four of `crates/log/tests/log/histories.rs`, and `slips::three_copies_are_served_only_on_the_operators_word` on real processes. Each failed without its check.

The tester's script `disks/2` passes, with and without its trigger.

**Cost.** One command after copying the files of two or three replicas at once, and earlier backups then no longer replace a replica. On a file system whose inode numbers
do not outlast a mount, it is needed after each stop of two replicas. Two tests and the outside check, which roll a server back on purpose, now give that word.

## The only original was given up on the word of copies

**Found by** the tester of the fixes of logs, a model.

**How it showed.** Two disks were lost, and their backups unpacked. The survivor started once with its sealed volume away, or with read errors. It set its files aside.
`status` then advised emptying the other two, and after that the survivor's files were erased.

**Cause.** A damaged replica counted a copy as whole, which the gate does not.

**Fix.** A damaged log or store is given up only if both peers have their original files. If it cannot be mended, the operator moves its directories aside and starts it empty, and
the copies then wait for a word as usual. `status` says to move directories aside, not to empty them.

**Tests.** `histories::a_damaged_log_is_not_given_up_on_the_word_of_copies`, which also takes both ways on, and `wrong_directories::a_damaged_store_is_not_given_up_on_the_word_of_copies`.
Both failed without the fix. The tester's script `r-identity/1` passes both ways, and so do its controls.

**Cost.** Damage beside a copy that has not caught up needs the operator.

## Still open, though they could be closed

The same tester showed that three ways in the table above leave a trace. Each loses a confirmed commit and uses its position again, as in the last release. There was no time to try these fixes.

| Steps | What would show it |
|---|---|
| Stop all three, `cp -al` their directories, start, purge, commit, stop, and put the copies in their place | A directory cannot be linked, so the index could name its directory too. |
| `cp -a` a snapshot of all three over their running directories' files, after a commit and a power cut | The segment's time of change then differs from its time of modification. Plain `cp` would still be missed. |
| Replicas 0 and 1 each start once without their volume, and refill. A commit is made while 2 is down. All stop, and both volumes come back | Replica 2 answered both replacements. Each directory could draw a name when it has caught up, for its peers to note durably. |

Each has an expected failure on real processes, in `crates/guildhall/tests/known/old_files.rs`.
