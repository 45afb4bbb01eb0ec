# K105: a replica that had not been let in changed its files

**Found by** the second tester of the core, a model, with their scripts 1 and 5.

**How it showed.** A start on unconfirmed copies rewrote the sealed directory that they shared with the originals, which then no longer opened. A replica that differed by release
converted its files after 10 s, and the old program refused them.

**Cause.** Only the write-ahead log knew that it was kept out, and only of strangers. Erasure ran at every start, and checkpoints whenever the machine asked. Opening a store also removed
unlisted packs and stray blocks, and marked a sealed directory of 0.3.0 as the copy's.

**Fix.** One rule, `may_change_files` in `log/src/replica/mod.rs`: a replica has passed its gate, or it is no copy and has met no stranger in 5 s. Checkpoints, trims, the saved time,
erasure, tidying, repair, the daily check and the removal of leftovers all wait for it. Opening removes nothing, and packs get their mark with their stamp.
Waiting for the gate alone would be simpler, but purged text would then stay for as long as a fellow is dead.

**Cost.** A replica that waits for a dead fellow erases 5 s later. One on a copy keeps purged text until it is let in, since it cannot know whose sealed directory it has.
A stranger that is first heard after 5 s may find files changed. A copy's log still notes what it agrees with its peers.

**Tests.** In `server/wrong_directories.rs`, `a_start_on_copies_that_are_not_confirmed_leaves_the_originals_whole` and `a_replica_that_differs_changes_no_file` were seen to fail.
`a_replica_that_only_waits_for_a_dead_fellow_erases_purged_text` holds the other side, and passed before too. Both scripts pass, with and without their controls.
