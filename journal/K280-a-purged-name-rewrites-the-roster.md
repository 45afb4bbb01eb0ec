# K280: Purging a stored name writes the whole roster again

**Open.** Found by a model while it built [hashed names](hashed-names.md). Nothing is lost, and no answer is wrong.

## How it shows

A member of a large group changes their name, waits for a checkpoint, and retracts the change. The next checkpoint writes every row of that stream. They can repeat that at each second checkpoint, so about every 20 s.
It is work of the checkpoint's thread and of the disk, and holds up no commit.

## Cause

A stream's rows are stored as one base and its deltas. An old row stays in those until a new base is written, and the name must be gone within 35 s. A name that no checkpoint has stored is spared this.

## What would close it

Store a large table as several bases, by ranges of keys, and write only the one that held the row. The fold would have to say whose name each former slot held. It was not built.

## Expected failure

`a_retracted_name_in_a_large_group_does_not_rewrite_the_roster`, in `crates/replica/src/costs/checkpoints.rs`.
