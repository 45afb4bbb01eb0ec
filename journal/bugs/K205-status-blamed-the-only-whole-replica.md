# K205: `status` blamed the only whole replica

**Fixed.** [The upgrade](../decisions/an-offline-upgrade.md) goes on from the whole replica, since the other two are its prefixes. It still stops if the one that was behind also has a command that the whole one lacks, which is just what a real disk beside a stranger shows. The rest is the earlier record.

**Found by** the tester of the operator's procedures, a model. [K1's fix](K1-two-histories-mixed.md#other-data-at-the-first-start) caused it.

**How it showed.** Under 0.3.0, replica 0 was down while the others elected a leader and took writes. Replica 2 was then put back to a backup, and waited for replica 0.
All three were upgraded. A log stayed shut, and `status` said that replica 1 "has run without the other two", with the advice for an unwanted history.
Emptying it lost 5 to 25 of 60 commits in five runs of five, and their positions got second receipts.

**Cause.** The gate takes it that one of two originals knows each leader. A backup passes for an original once an earlier release has opened it, and has forgotten its vote.
So the sign has two readings, and `status` gave one.

## Attempts to tell the two apart

| Option | Verdict |
|---|---|
| Call the log a copy if its last segment still has the time that `tar` gave it, since no release passes its gate without adding a ballot | Built, and taken out. It passed a test on fixtures, and failed on the real 0.2.0 and 0.3.0 in three runs of three. Every earlier release cuts that segment as it opens it, which sets the time. My first look missed that, because the unpacking and the start fell in one second. |
| Doubt a replica whose directory is younger than its last entry, whatever time it has saved | Weighed on paper. So is one that was moved or refilled in a quiet log. Beside that, a trial's disk would be let in. It misses snapshots too. |
| Go by the loss alone, and not the leader | It would let in a trial under 0.1.0, or of three backups. Both are kept out, as below. |
| Compare entries | It needs a new message. And if the real log was quiet after the backup, a trial's log extends it just as the whole replica's does. |

In that last case the files are the same in both stories: the real server's third disk is absent in one, and the backup's later state in the other. Only the operator knows which run had the users.

**Fix.** The gate is unchanged. `status` says what it saw, and that the named replica may be the only one with every commit. The step goes by what was done to the disks:
empty the one that was put back, or the one from a trial, and none unless exactly one fits. The manual has the table.

| What was done, and under which release | Following `status` empties | Commits lost of 60, and forks |
|---|---|---|
| Replica 2 put back by `tar` (0.2.0, 0.3.0), by `cp -r` (0.2.0, 0.3.0), or to its former files (0.3.0) | 2 | 0 |
| Replica 1 on a disk from a trial of one backup (0.1.0, 0.3.0), or of three (0.3.0) | 1 | 0 |

**Test.** `a_replica_that_ran_apart_may_be_the_only_whole_one` in `crates/guildhall/src/commands/status.rs`, which failed without the fix. It checks the words. The table is from real processes of those releases.

**Cost.** The log stays shut until the operator acts, where 0.3.0 would have recovered by itself. An upgrade that begins with all three serving does not meet this.

**Expected failure** for that: `an_upgrade_with_one_replica_behind_and_one_put_back_goes_on_from_the_third` in `crates/log/tests/log/histories.rs`, on seeds that stand for the earlier data.
It was seen to turn with the gate's finding taken out.

## The verdict of a second reader, a model

By reading, for this and K1. **It holds.** Let a server stop, and copy its disks. Run one set with users, or the other as a trial that is sent the same requests. The third disk that is then offered has the same bytes in both stories, and so have the other two.
Earlier releases wrote nothing of the machine, and cannot be made to.

I tried outside evidence. A member's signed head shows which run had that member, but members need not be there during an offline upgrade, and a trial may have had some. So it could settle some cases, and not all.
Where the logs conflict the upgrade stops and changes nothing, which is the most that the files allow.
