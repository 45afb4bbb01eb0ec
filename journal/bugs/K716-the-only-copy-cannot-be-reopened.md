# K716: the old server has the only copy after a handoff, and nothing can reopen it

**Fixed.** Found by the tester of the operator's tools, a model, on real processes: the case `restore/01`.

**How it showed.** A group was handed to a server with one replica down, so the old server kept its copy. The new one was then lost. `group reopen --server OLD` said that it held no stopped copy, and a backup and a restore changed nothing.

**Cause.** `View::stopped` took a released tenure only until its target had begun. The copy is kept for longer, until all three of the target's replicas have the group.

**Fix.** Any released copy counts. It still takes the owner's order: `server reopen` alone passes it over. A log of format 4 is replayed by the old choice (`Rule::AnyWholeCopy`).

A backup already held that copy, and needed no change. The test restores one to show it. No other option was tried.

**Cost.** None that is new. The reopening waits once for the lost target's answer, as it does for one that never began.

**Test.** `last_copies::a_released_copy_is_reopened_although_its_target_had_begun`, which failed with `NotAllowed`.
