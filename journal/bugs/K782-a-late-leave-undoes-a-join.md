# K782: a late leave undoes a join

**Found** by the tester of the stated limits, a model, with the case `limits/16`. A `leave` that had timed out landed after a later `join` had succeeded.

**Cause.** A join that finds a member commits nothing, and so ends no turn.

**Fix.** The leave is stored before it leaves. A join that finds one unanswered first writes a `SetHome`. In a circle it sends the leave first, and then really joins. A join from another device does not know of the leave, which can still land within its two minutes.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `record::a_leave_with_no_answer_…`. In TypeScript, `repeats.test.ts`.

## Across devices

**Fixed** for a join by a link, in the group and in circles.

| Option | Outcome |
|---|---|
| Each repeated join commits a `SetHome` | In a circle no entry but a leave ends a turn. |
| The refusal ends the turn | The fold checks turns, so a replay of the stream would fail. |
| A mark among the kept refusals | Chosen. Checkpoints and handoffs carry it already, and it counts against the member's own allowance. |

The mark has the deadline that a leave signed at that moment would have, and refuses each leave with that deadline or an earlier one as `WrongTurn`. A call that is still running signs again, one second later if need be.

**What stays.** A member's `Accept` leaves no mark, since it is refused while it only asks for its turn. A leave that some other client signs with a lifetime over 120 s can pass the mark. A join with no answer can still land after a refused leave.

**Cost.** A repeated join keeps two refusals where it kept one.

**Test.** `whole/late_leaves.rs`, seen to fail, with a circle and a handoff. The client's `a_join_that_finds_a_member_…` expected the late leave to land, and now expects its refusal.

## The late join

**Fixed.** A leave that finds its author outside leaves a mark too. It refuses each of their joins and acceptances with that deadline or an earlier one, and a call that is still running signs again a second later.
The mark has the leave's own deadline, so a relay that repeats the leave outdates nothing more.

Keys cost nothing, and this is the one entry of a stranger's that costs a write. So strangers share 256 marks in 120 s, and only in a group that has an invite. Past that a leave gets `Unsettled`, which is true. A member's mark in a circle counts against their own allowance.

To send the join first was weighed, and not built. It helps only on one device, and publishes the name of someone who wants to be out.

**Tests.** `a_join_with_no_answer_cannot_land_after_a_later_leave`, which was the expected failure, and two in `whole/late_leaves.rs`.

## With no room for the mark

**Fixed.** A member who had 1,024 kept refusals got no mark, so their late leave landed. The mark now takes the place of their earlier ones in that stream, and always fits. That costs one more row for each of their streams. The test is `a_member_who_has_used_up_their_refusals_still_outdates_a_leave`.
