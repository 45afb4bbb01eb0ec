# K6: old copies passed for the disks themselves

**Fixed where a witness answers, by [signed ticks](../decisions/signed-ticks.md). The rest is a [stated limit](../../docs/promises.md#nobody-who-knows-better-is-heard)**, with its tests in `crates/server/tests/server/unheard.rs`.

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

**Tests.** The tests of copies in `crates/log/tests/log/histories.rs`, and `slips::three_copies_are_served_only_on_the_operators_word` on real processes. Each failed without its check.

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

## Hard links, overwriting, volumes that return, and earlier releases' backups

**Found by** the same tester, who refuted an argument that the first three could not be seen. Each lost a confirmed commit, and used its position again.

| Way | Fix | Not taken |
|---|---|---|
| Hard links are put back | Links keep up with the log until its index is replaced. An index that has a second name then gets a mark. | To name the directory too misses links that are put back into the same one. |
| A snapshot is copied over the files | An empty file is renamed after each write, and the index names it. The snapshot's arrives as a second file. | A file's time of change also moves at `chown`, a relabelling or a new link. Some platforms do that to every file at each start, which would shut the server. |
| Volumes return after a refill | A replica that is not on its latest files takes a new generation, which both peers save before it takes part. See [watermarks](K67-two-faults-lose-commits-silently.md). | Counts of entries alone miss it in an idle log. |
| Backups of 0.3.0 or earlier | Those releases also wrote each index as a new file. One that was born after its time of modification, or over 70 minutes after the time that it holds, is a copy. | Taking them all for copies would stop every upgrade at a command. |

**Tests.** `crates/guildhall/tests/cli/old_files.rs` on real processes, whose cases were the expected failures, and `crates/log/tests/log/rollbacks.rs`. All were seen to fail with the checks taken out. The simulation has the faults
`OldCopies` and `OldVolume`, and reports a lost commit with either check switched off. The tester's script `r-identity/3` passes in all three ways, with and without its control.

**Cost.** A rename after each write of a log, which is not synced. In a loop of 1,000 synced writes each way, on a busy ext4 disk, the median was 4.0 ms with and without it. A fast disk was not measured.
An upgrade on copies of two or three replicas' files needs `confirm-copies`, and so do the tests that unpack `fixtures/`.
It can also be asked for in error, if two replicas of the earlier release were last stopped at their gate after an outage of over 70 minutes.

## What is not closed

| Case | The other world |
|---|---|
| All three disks, or whole machines, go back to one moment | The power was cut at that moment. Every bit that the replicas can read is the same, and then they must serve. Only a party outside can know better, and to wait for one would let a dead home stop the group. |
| Two go back to when the third went down, or later | The power was cut on those two then. The third has the same disk in both. |
| Files are overwritten with a snapshot that lacks only writes whose rename a power cut took | Only times of change differ from a power cut before those writes, followed by `chown -R`. A second sync for each write would close it. |
| An earlier release's backup is copied without its times into the old directories, within 70 minutes or from 0.1.0. Or there is no time of birth. | That release was started and stopped at the time of the copy. |

The expected failures are in `crates/server/tests/known/snapshots.rs`. Such a server still stops a group once it is shown a head or a chain that it has lost.

## Plain copies of an earlier release's backups

The tester of the disks' fixes, a model, let the arguments for snapshots stand, and refuted that for plain copies: in a copy everything is new.

**Fix.** An earlier release's log is also a copy if its directory was made after the last second that its index, entries or checkpoint hold. The files' own births would not do, since a trim makes them all anew.

**Test.** The case `("1", false)` of `old_files::three_backups_from_before_the_upgrade...`, which was an expected failure.

**Cost.** `confirm-copies` is asked for in error if 0.1.0 refilled two replicas and a log had no entry since. It holds no group.

## An attempt to refute the limit

By a model that did not write the argument.
**It stands where no witness answers, and its tests are kept.** The clause on disks that go back by less than 13 s goes further, since a witness is then in reach. It is true, follows from ticks on a fixed timer, and a shorter timer
would only shrink it. It had no test, and now has `disks_that_go_back_by_less_than_a_tick_…` in `rollbacks.rs`.

## Open again: a reverted server uses a position twice

The manual called this a limit. The tester of limits, a model, showed it on real processes (the case `limits/03`). No design can detect the rollback from the disks, but the fork can be prevented:
after a stop of all three replicas, wait for a witness, or begin new positions. Neither has been tried yet. The expected failure is in `crates/server/tests/known/two_histories.rs`.

## Open: no witness

A server now [waits for a witness](../decisions/the-start-rule-and-the-lease.md) if it has one. With none it still forks, and the case `limits/03` fails on both counts: the position, and the owner who stays locked out.
New positions after an unclean stop would close that case. They were not attempted, for lack of time. Claims A to C of the decision say what would remain. The expected failure is in `crates/server/tests/known/two_histories.rs`.

## Closed by jumps

[Jumps](../decisions/jumps.md) close the last two sections. A mistaken `confirm copies` jumps too, since it gives the history another name.
