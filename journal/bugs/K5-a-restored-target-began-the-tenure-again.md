# K5: A restored target began the tenure again

Found by the tester of the operator's procedures, a model, with the script `operator/10`.

One replica of a target stopped during the copy. The group arrived and went on. The server was later restored from that one disk. The source finished the copy again,
and the same key gave a banned member a receipt for the ban's position.

## Cause

A loss held a copy only if it was ready. But a released source finishes one that is not.

## Fix

A loss drops every unfinished copy with its key, and the record of offers bars that attempt's return. To hold it would keep its text for good, and show anyone that a copy had begun.

A loss is no command, and so has no format. Its record now bears a revision, and one that an earlier release wrote replays as it ran.

## Test

`a_target_that_is_restored_to_an_unfinished_copy_does_not_begin_the_tenure_again`, in `crates/server/tests/server/backups.rs`, seen to fail without the fix.
The script passes, with and without its control.

## Cost

A handoff that is under way at a restore fails. If it had been released, members are told that the target does not know the group, as with any backup from before it came, and the source keeps its sealed copy.
