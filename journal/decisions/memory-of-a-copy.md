# What a copy may take of the memory

**Problem.** A group of 150,000 circles takes 140 MB on disk, so it passed the only check that a target made. Handed to replicas with
500 MiB, it killed all three, and again at every start: each loads the copy, and replays its log, before it can hear that the attempt is
dead. A circle keeps 4 kB in memory for 230 bytes on the wire.

## Options

| Option | Verdict |
|---|---|
| A fixed limit on circles | Wrong for most machines, and members, bans, refusals, withheld slots and recent entries grow too. |
| A rule in the machine, with the limit in the log | Needs a new format. And replicas differ in what they hold: one has checkpointed, or has a slot withheld that another saw whole. |
| Watch the process's resident memory | It includes caches and what the allocator keeps, so the same group would pass one day and fail the next. The source could not ask beforehand. |
| Drop unfinished copies at a start | One replica that restarts would differ from the others. |
| **The proposer counts rows, as it already judges the disk** | Chosen. No command and no rule of the machine changes, so replicas agree and old logs replay as they did. |

The count covers all groups and not the copy alone, or many small handoffs would do what one large one cannot. It follows each published view by
the streams that differ. Replicas tell each other their memory when they start, because a source can choose to call only the largest.

| Allocator's count, after a checkpoint | Bytes | Counted as |
|---|---|---|
| A circle with its creator | 4,010 | 7 KiB, its rows and its last block |
| A member; an invite | 352; 312 | 640, and its retry |
| An entry that can still be sent again | 53 | 80 |

A test holds the count between one and four times the allocator's, for seven shapes of group.

On real processes that were told of 500 MiB, a group of 150,000 circles was refused, and no replica of the target passed 40 MiB. One of 4,000 circles and 1.5 million
commits was taken, with a peak of 417 MiB. So a quarter is not generous, and the margin on so small a machine is thin. Those are one run each, with no limit enforced.

## The same kind

- Requests that carry copies were limited by number: 1,024 of 1 MiB for each source. They are now limited by bytes. One source could then keep
  another's seals out for good, so each copy may always have 1 MiB, which is counted against it from the offer on.
- Each copy could hold 128 MiB of blocks that no checkpoint had stored. That is now for all copies of a log, and less on a small machine.
- A ready copy took refusals without end, and a source could keep revoked invites of format 1, or withheld slots that each name another purge.

The first count missed what an idle stream's last block keeps beside its slots, and came out a quarter too low for streams of short messages.

## Left

- A group that grows where it is has no such limit.
- A copy that is abandoned while its target is down is loaded once more, within the limit, and is dropped when the source answers.
- A follower with a slow disk holds blocks that the proposer has stored, as it does for ordinary writes.
