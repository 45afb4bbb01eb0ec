# K724: `server drop` erases the last copy of a group that its later server has deleted

**Fixed.** Found by the tester of handoffs and rescues, a model, on real processes: the case `rescue/09`.

**How it showed.** After a rescue, the new server's operator deleted the group. `server drop` at the old server then succeeded, and no copy was left.

**Cause.** One predicate answered two questions: whether a tenure has begun, so that it is never offered again, and whether it is safe on all replicas. A deleted tenure has begun, and is not safe.

**Fix.** `Settled` goes by `View::has_kept`, which a deletion makes false unless the group has a later tenure.

The same answer let the source of a handoff erase its released copy by itself, if the target deleted the group before its third replica had it. That is the last copy too, so it now stays, and [the owner can reopen it](K716-the-only-copy-cannot-be-reopened.md).
The test `a_former_server_erases_its_copy_of_a_group_that_was_deleted_as_it_arrived` asked for that erasure, and is replaced by one that asks for the reopening. Keeping it would have let one operator's deletion destroy another's copy.

**Cost.** Such a copy stays until the owner reopens it, or its own operator deletes it, as the manual already said of a deletion during a handoff.

**Tests.** In `last_copies`, `the_last_copy_is_not_dropped_for_an_authority_that_has_deleted_the_group`, in which the drop succeeded, and `a_source_keeps_the_last_copy_of_a_group_that_was_deleted_as_it_arrived`.
