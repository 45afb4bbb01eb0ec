# K46: A replica whose history disk is dead keeps the lead

**Open. No fix has been tried.** Found by the tester of other systems' known faults, a model, with their scripts `field/1` and `field/6`.

## How it shows

The disk under the leader's `sealed_directory` gives errors. Two minutes after a retention of 1 s was set, all 199 messages are served. A
handoff is abandoned as `Stalled`, which blames the target.

## Cause

Only trouble with the write-ahead log takes a replica out of Raft. Retention and handoffs run at the leader alone, and need its store.

## Expected failures

- `messages_expire_although_the_leaders_history_disk_is_dead`, in `crates/server/tests/known/dead_disks.rs`
- `a_group_can_leave_although_the_leaders_history_disk_is_dead`, in `crates/server/tests/known/dead_disks.rs`

Also run once with the trigger left out. With the same fault at a follower, the messages expire and the group moves.

No test shows a disk that hangs, which also fails a third of reads: the simulated disk cannot block.
