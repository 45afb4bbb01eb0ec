# K116: an older data directory swept a sealed directory of 0.3.0 (partly open)

**Found** from a lead of the second tester of the core, a model, and reproduced in the in-process tests and on real processes.

**How it showed.** The first start of this release was on older copies of the data directories, beside the present sealed directories. The latest data directories then no longer opened.

**Cause.** 0.3.0 left no note of the last manifest in a sealed directory, so newer packs look like those of a write that was cut short. Opening a store removed them, and marked the directory as the copy's.

**Fix.** That of [K105](K105-a-replica-that-was-not-let-in-changed-files.md): nothing is removed or marked until the replica is let in.

**What remains.** Old data directories that pass for originals are let in, and then sweep. On real processes, three plain `cp -r` copies of 0.3.0's data did so before the fix and after it.
Its expected failure is `known/swept_history.rs`. Two ways were weighed and not tried. To refuse any unlisted pack would stop the upgrade of an honest server that 0.3.0 had left in mid-write.
To keep such packs for good would keep purged text.

**Test.** `an_older_copy_does_not_sweep_a_sealed_directory_that_an_earlier_release_wrote` in `server/wrong_directories.rs`, seen to fail.
