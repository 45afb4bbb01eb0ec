# K1410: A lapsed founding ends backups

**Fixed.** The tester of the operator's tools, a model, showed it on real processes, with a control.

A founding with no first commit lapses after an hour, since K32's fix. `backup --follow` then blames a rollback and exits 1, as does each later backup into that directory, while `status` passes.

By reading, `View::has_lost` takes the erased row for a loss. It should pass over groups that were only chartered.

**Fix.** It does. The log's lineage still shows a rollback that took a founding.

**Test.** `backups_go_on_after_a_founding_has_lapsed`, seen to fail first.
