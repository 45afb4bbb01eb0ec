# K1332: a rescued group keeps a dead server's slow time

**Fixed.** It is a cost of [K742's fix](K742-a-rescue-goes-by-the-standbys-clocks.md), measured on real processes by the third tester of stores and rescues, a model.

**How it shows.** The group's server is 1 hour or 2 days slow, and dies. After the rescue every clock that is left is right, and `status` exits 0. Yet new commits are dated that far back, and a handoff is refused with advice to set the clocks.
By the code that lasts 16 times the gap, or 32 days. A renewal, a restore and a second rescue all keep the gap, and none of them purged early. Before the fix the group took the true time at once, and the handoff passed.

**Cause.** A standby cannot tell a slow source from its own fast clocks, and now always assumes the latter.

| Option | Verdict |
|---|---|
| Take the fix back | Fast clocks at a standby end invites early again. |
| Let the owner's clock in the order, or a witness's, decide between the two | Built later: see below. |

**Fix.** A handoff now compares the target's time with the later of the group's and the source log's. Two servers then agree, and the group takes their time. Messages keep their age.

**Cost.** If the standby and the target are both ahead by the same amount, that handoff ends invites early.

**Tests.** `a_group_that_was_rescued_from_a_slow_server_is_handed_off_and_takes_the_true_time` failed without the fix.

## The dates

A rescue now takes the standby's time at once, if the owner's device or the witness agrees with it within 60 s. Messages keep their age. Her clock is in the request and not in the signed order, which may be months old. The witness's comes with each reply about leases.
If neither agrees, the standby's clocks are the odd ones, or nobody can tell, and the group keeps its own time as before.

`a_group_that_is_rescued_from_a_slow_server_takes_the_time_that_its_owner_or_witness_confirms` grew from the expected failure.
