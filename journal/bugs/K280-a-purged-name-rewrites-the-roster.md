# K280: Purging a stored name writes the whole roster again

**Closed.** Names are stored apart from the rows, and a purge rewrites one page of them. Found by a model while it built [hashed names](../decisions/hashed-names.md). Nothing is lost, and no answer is wrong.

## How it shows

A member of a large group changes their name, waits for a checkpoint, and retracts the change. The next checkpoint writes every row of that stream. They can repeat that at each second checkpoint, so about every 20 s.
It is work of the checkpoint's thread and of the disk, and holds up no commit.

## Cause

A stream's rows are stored as one base and its deltas. An old row stays in those until a new base is written, and the name must be gone within 35 s. A name that no checkpoint has stored is spared this.

## Fix

| Option | Verdict |
|---|---|
| Several bases, by ranges of keys | The fold would have to say whose name each former slot held, and a rush would write to every range at each checkpoint |
| **Rows without their names, and the names in pages of 1,024 positions** | Chosen (`machine/src/checkpoint/names.rs`). A purge names a position, and a rush fills one page after another. |

The test is `a_retracted_name_in_a_large_group_does_not_rewrite_the_roster`, in `crates/replica/src/costs/checkpoints.rs`: under 128 KiB are written among 30,000 named members.
