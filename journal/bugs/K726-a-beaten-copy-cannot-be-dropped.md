# K726: a copy of a beaten branch cannot be dropped

**Fixed.** Found by the tester of handoffs and rescues, a model, in the case `rescue/10`. The copy kept retracted text, `status` passed, and `server drop` refused for good.

**Cause.** "Later" meant a higher tenure number, which says nothing across branches. The same mistake was in four more places:

- `status` did not count such a copy as superseded.
- An offer that was taken on the beaten branch barred handoffs to that server.
- A reopening preferred the beaten copy to a standby's new one with a lower number.
- The beaten branch's standby never took itself for dismissed.

**Fix.** Each now asks whether the filed chain has left the copy's branch. It costs nothing. A beaten copy with the very number that a handoff or a standby needs must be dropped first, as `status` says.

**Tests.** `a_copy_that_was_reopened_after_the_group_had_left_can_be_dropped`, `rivals_with_no_witness_meet_…`, and `copies_of_the_branch_that_was_left_…`, which was seen to fail first.
