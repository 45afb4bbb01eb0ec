# K730 and K901: a blocked group is handed in

**Fixed.** K730 was found by the tester of rescues, a model, on real processes: the case `rescue/13`. K901 was found by the tester of the operator's tools, also a model.

**How it showed.** A rescue at a standby that had blocked the group stood the working server down, and nobody could write (K730). So did a handoff whose target blocked the group, or its owner, during the copy (K901).

**Cause.** Blocks were looked at only when a copy was offered.

**Fix.** A rescue is refused with the block's reason, before its order is filed. A handoff's copy is declined at any request up to the promise. After that the source may have released the group, so the promise stands.

`group reopen --server` is still allowed, since the copy may be the last. It orders nothing while the group is served, and the owner can then hand the group away.

**Cost.** Two lookups for each request of a copy.

**Tests.** In `feeds`, both seen to fail: `a_blocked_group_is_not_rescued_but_its_last_copy_can_be_reopened_and_handed_away` and `a_group_that_is_blocked_during_its_copy_is_not_handed_in`.
