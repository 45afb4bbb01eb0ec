# K87: A stopped tenure was kept for good

**Partly open.** Found by the tester of the record, a model.

A server was restored from a backup of a group that it had since handed away, and was then handed the group back. Purged text stayed in the held tenure, beside the live one.

## Cause

Nothing erased a stopped tenure, since it may be all that is left of its group.

## Fix

The leader erases it once the filed chain continues its own, and the chain's last tenure is in this log or on all three replicas of its server. A longer chain alone is not enough:
after a lost renewal it leads to a tenure that nobody holds. The questions that follow a start cover stopped tenures too, so a home can bring that chain.

## Test

`a_held_group_is_erased_once_it_is_safe_with_a_later_authority_and_no_sooner`, in `crates/server/tests/server/backups.rs`, seen to fail without the fix. The tester's script passes, with and without its control.

## The first fix destroyed the only copy

Found by the tester of the handoffs' fixes, a model. A group went from a to b and back, and a was restored from before. A home knew the chain only as far as b.
b called its tenure settled, as it also does once it has handed the group on and erased it. So a erased all that was left.

After that word, the leader now asks the same server for the chain, and erases only if it ends at that tenure. Servers of the last release answer both questions.

The same tester suspected that a source which was rolled back, and gave receipts, lost those commits once it learned the chain. It did. A tenure that stopped while it served
is no longer erased, only one that was held.

The tests are `a_held_group_is_kept_while_the_last_server_that_is_known_has_only_passed_it_on`, in `backups.rs`, and `commits_that_only_a_server_which_has_stood_down_has_are_kept`,
in `lost_handoffs.rs`. Both were seen to fail without the change. The tester's script passes in both stories, and so does its control.

## Left

A tenure that stood down keeps its text, even if it signed nothing new: no request lets it compare its heads with the successor's history. The expected failure is
`a_server_that_was_rolled_back_and_has_signed_nothing_since_keeps_no_purged_text`, in `crates/server/tests/known/leftovers.rs`. For the same reason, a server that was rolled back, gave receipts,
and then lost two replicas before it learned the chain, is taken for any held one, and those commits go.

A server that nobody shows the longer chain keeps what it holds.
