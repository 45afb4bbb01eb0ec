# K49: Purged text stays in copies of a group

**Outcome: closed: [a source is owed the news](../decisions/erasing-former-copies.md), and the expected failure passes.** The rest is as it was written before that.

**Partly open.** Found by the tester of handoffs, a model, with their scripts `handoff/02` and `handoff/08`.

## A released copy: fixed

A group went to a server of which one replica was down, and came back. That server was retired. Ten minutes after a purge, the text was still
in a file of each of the authority's replicas. A renewal with one replica down did the same.

A released tenure was erased only when its own target answered `Settled`, and purges reach only the tenure that governs. Now it also goes once the chain
shows that its target has handed the group on, and at the activation of a renewal, whose two copies share one log.

The tests are `a_group_that_has_come_back_from_a_retired_server_leaves_no_old_copy` and `a_renewal_leaves_no_old_copy_while_a_replica_is_down`, in
`crates/server/tests/server/retiring.rs`. Both were seen to fail without the fix. `handoff/02` passes in both stories, and so does its control.

That fix could erase the only copy, as [the one for held tenures](K87-a-stopped-tenure-was-kept-for-good.md) did, which the tester of the handoffs' fixes, a model, found. The target may have handed the group to a server
that was then lost. So may one that says `Settled`, which the last release believed too. Now the chain's last tenure must be on all three replicas of its server, or in this log, and that server's chain must end there.
It costs one more call for each handoff. The test is `a_released_copy_is_kept_if_its_target_has_passed_the_group_to_a_server_that_is_lost`, in `retiring.rs`, seen to fail without the change.

## A source whose target has gone: fixed if a member has a home

A source that was out of everyone's reach while its target handed the group on and retired never heard of that, and kept its copy. It cannot tell such a target from one that will come back and need the seals.

Now, once a minute for as long as a released or superseded copy lingers, it asks the group's four largest homes for the chain. Each new authority has told them. The rule for erasing is unchanged.
The test is `a_source_whose_target_has_handed_the_group_on_and_gone_keeps_no_purged_text`, in `crates/server/tests/server/superseded.rs`, seen to fail without the fix.

**Open:** if none of those homes answers or knows, the source has nobody to ask, and the chain holds no address at which the last authority could call it. The target could pass the source's address on with the group.
But no later authority can tell a source that is cut off from one that has retired, so each would call every former one for good. That was not built.
The expected failure is `a_source_whose_target_has_gone_keeps_no_purged_text_of_a_group_with_no_homes`, in `crates/server/tests/known/leftovers.rs`. The copy goes as soon as any client shows the source the chain.

## A long copy: fixed

Text that was purged 5 s into a slow copy was on the target's disks a minute later. A pass reads one view to its end, and a stream's commits are imported in order, so the purge came only with the next pass.

While a pass runs, the source now looks for new purges every 2 s and sends them ahead (`Foretold`, in `authority/src/handoff/foretelling.rs`). The target withholds what it has of those positions, and owes the purge,
as for any withheld slot. So a copy whose purge never comes is refused. A pass now reads its slots from the latest view, since the script `handoff/08` showed text arriving 76 s after its purge at the old program. What is already on the way may still be purged, so the target says how far it has come, and the source repeats the rest.

| Option | Why not |
|---|---|
| Drop the copy and begin again | With retention, no long copy would ever end |
| Have the target remember the ranges and apply them on arrival | A new stored field in every stream, and a check in the path of every import |
| Send them at any time | A promise for a view from before the purge would fail, since the purge is owed. They stop before that view is taken. |

The tests are `text_that_is_purged_during_a_long_copy_does_not_stay_at_the_target`, in `long_handoffs.rs`, whose first case was the expected failure, and
`a_copy_is_refused_if_a_purge_that_was_foretold_does_not_come`, in `false_sources.rs`. `handoff/08` failed without the fix, and passes with and without its control: the text was last seen 8 s after its purge.

It costs a checkpoint at the target for each 10 s with such purges, and a new leader reads the unsent part of a stream once more. It needs both servers upgraded: 0.3.0 refuses the request, and the copy goes on as before.
A target that cannot be reached, or has promised the copy, learns of a purge with the pass that holds it.

## A failed checkpoint: fixed

A third way in was what a failed checkpoint left of a stream that then went (the script `log/6`). That has a fix of its own: a failed
checkpoint is now followed by a search for stray blocks.
