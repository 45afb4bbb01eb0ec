# K87: A stopped tenure was kept for good

Found by the tester of the record, a model.

A server was restored from a backup of a group that it had since handed away, and was then handed the group back. Purged text stayed in the held tenure, beside the live one.

## Cause

Nothing erased a stopped tenure, since it may be all that is left of its group.

## Fix

The leader erases it once the filed chain continues its own, and the chain's last tenure is in this log or on all three replicas of its server. A longer chain alone is not enough:
after a lost renewal it leads to a tenure that nobody holds. The questions that follow a start cover stopped tenures too, so a home can bring that chain.

## Test

`a_held_group_is_erased_once_it_is_safe_with_a_later_authority_and_no_sooner`, in `crates/server/tests/server/backups.rs`, seen to fail without the fix. The tester's script passes, with and without its control.

## Left

A server that nobody shows the longer chain keeps what it holds.
