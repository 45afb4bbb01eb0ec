# K116: an older data directory swept a sealed directory of 0.3.0

**Found** from a lead of the second tester of the core, a model, and reproduced in the in-process tests and on real processes.

**How it showed.** The first start of this release was on older copies of the data directories, beside the present sealed directories. The latest data directories then no longer opened.

**Cause.** 0.3.0 left no note of the last manifest in a sealed directory, so newer packs look like those of a write that was cut short. Opening a store removed them, and marked the directory as the copy's.

**The first fix** was that of [K105](K105-a-replica-that-was-not-let-in-changed-files.md): nothing is removed or marked until the replica is let in. But old data directories that passed
for originals, or were confirmed in error, were let in and then swept.

**Fix.** A checkpoint stores only what the log has synced. So if a sealed directory has no note, and later packs with blocks that the store lacks, the start applies the rest of the log to a copy of
the checkpoint (`replica/src/driver/rehearsal.rs`). If that makes every such block, they are a cut-short write's. Otherwise the data directory is outdated, and is treated as a note would have had it treated:
refilled if both fellows are whole, and else refused with no file changed. A replica that 0.3.0 left in mid-refill takes the first way.

All stores now open before any log does. Otherwise, while one store waited a minute for its fellows, another log's checkpoint could sweep its own.

The refusals advised starting empty, which on all three replicas makes a new server. They now say to do that to one at most.

| Option | Why not |
|---|---|
| Refuse any unlisted pack | It stops the upgrade of an honest server that 0.3.0 left in mid-write |
| Keep such packs for good | It keeps purged text |
| Count the replica as a copy | A mistaken `confirm-copies` would still sweep |
| Judge by the packs' numbers | One later checkpoint has the same numbers as one that was cut short |
| Compare the blocks' dates with the log's | A group that was handed here brings old dates |

**Cost.** One more reading of the log, at a start that finds such packs. Old directories whose log has every sealed block are still [K6](K6-copies-passed-for-the-disks.md).

**Tests.** In `server/swept_history.rs`, `older_data_that_passes_for_the_latest...` was the expected failure, and `packs_of_a_checkpoint_that_was_cut_short...` holds the other side.
`wrong_directories::an_older_copy_does_not_sweep...` now expects the refusal, where those copies used to start and wait.
