# K60: An order to hand off never ends

**A stated limit. Later: the next authority tells an abandoned target. Against a source and a target that both lie, there is no fix.** See [the last section](#no-last-word-helps).

**Fixed as far as anyone who knows better is heard. The rest is a [stated limit](../../docs/promises.md#nobody-who-knows-better-is-heard)**, with its tests in `crates/server/tests/server/unheard.rs`.
A target now asks the homes again before an activation that comes over 10 s after its promise, or after a restart. Each replica notes in memory when it saw the promise, so no stored record changed, and an ordinary
switch waits for nothing. Taking fresh vouches in place of that question was not chosen: one dead home would add its wait to every pause.

Found by a model that read the journal and the manual.

## How it showed

The owner's handoff to one server fails, and the group then goes to a second. An hour later the source offers the old order again. Its
target is honest, takes the group, and gives a member a receipt for a position and tenure at which the true authority has another commit.

`guildhall handoff GROUP` with the present server printed "Copying the history", and signed a real order for that server, only to ask whether a handoff was under way.

## Cause

An `Order` names the chain's last record, a tenure and a server, but no time. It cannot gain one: it is part of the chain, which released readers must verify.
And all that the target knew of the owner's will came through the source.

## Fix

The owner sends the target [a mandate](../decisions/the-owners-mandate.md), past the source. The target accepts no offer without one, for that attempt and of the last 300 s.

That leaves a source which makes its offer in time, gets the promise, and keeps the seals. So the owner's client withdraws the mandate when it is told of a failure, and
the target drops the copy. If the owner has stopped waiting or cannot reach it, the target asks the mandate's homes for the chain until one shows that the group has gone on without it.
A change of owner counts as that too, which it did not before.

A second reader, the tester of the handoff's fixes, showed that a source which is rolled back into the middle of a copy could still finish it, although a home had the true chain.
So the target also asks the homes once before it promises, and waits up to 2 s for them. To ask during the copy would let them time it.

The client also keeps a target among its hints from its answer to the mandate until the withdrawal, and `handoff` saves the profile when it is interrupted. So that target gets the
endorsement of the next handoff, and drops its copy. This needs no home, and no new field in saved state.

The question whether a handoff is under way now bears an order for the key `ZERO`, under which no signature holds. The command says only "Nothing to hand off".

## Tests

In `crates/server/tests/server/mandates.rs`, each seen to fail with its part of the fix taken out:

- `the_order_of_a_failed_handoff_is_of_no_use_an_hour_after_the_next`
- `a_mandate_is_good_for_its_attempt_and_its_time_until_it_is_withdrawn`
- `a_target_drops_a_promised_copy_once_the_owner_is_told_that_it_has_failed`
- `a_target_drops_a_promised_copy_once_a_home_shows_that_the_group_has_gone_elsewhere`
- `a_move_to_the_present_server_sends_no_order_that_could_be_carried_out`

These two were expected failures before:

- `a_target_drops_an_unpromised_copy_once_a_home_shows_that_the_group_has_gone_elsewhere`
- `a_target_drops_a_promised_copy_at_the_next_handoff_of_an_owner_who_had_stopped_waiting`

At first any other record at a home made the target drop its copy. The story `twoReleases` then failed on real processes: a release for a key that the target itself had given up kept the
owner from leaving the source. Such a record no longer counts. Three tests of rival branches have a home hold a branch that is served elsewhere, while an honest target begins the other. It now refuses that, so they name it no homes.

`a_handoff_to_the_present_server_says_only_that_there_is_nothing_to_do`, in `crates/guildhall/tests/cli/governance.rs`, checks the command's words. No tester's script shows this bug.

## Cost

A round trip to up to four homes before the promise, or 2 s if one is silent. Writes go on meanwhile.
A target whose withdrawal was never answered stays a hint, and if it is silent, a command's first answer waits a second for it.

## What remains

Both expected failures are in `crates/server/tests/known/former_authorities.rs`.

**An honest target that has promised, and hears from nobody but the source**
(`a_promise_is_of_no_use_an_hour_after_the_next_handoff_although_nobody_tells_its_target`). In one world an honest source released the group on the promise, the link failed for an
hour, and the owner is away. In the other the source aborted, handed the group elsewhere, and an hour later signs the seals with the old date. The target gets the same bytes at the same times.
If it refuses, the first group is never served again, since its source cannot take it back. It also holds for a source that finishes within seconds of the other handoff, before the homes are asked.

This holds only if a released group must be served without its owner, and only for a target that neither the owner nor a home can reach. Two more cases are open, which could be closed and are not:

- She orders the next handoff from another device, or passes the group on. Only the first device knows the first target, and it tells it only of handoffs.
- A home knows better, but the seals come in the 20 s between two of the target's questions. The target could ask again when seals come long after its promise, which would add nothing to an ordinary pause.
  That puts a new threshold and a wait before the activation of every delayed handoff.

The client cannot withdraw the first mandate before the next handoff has ended. A source that lies names the same attempt again. In one world the first request is then still on its way, and may yet be
released, so a withdrawal would destroy the only key that can serve the group. In the other the source has kept the promise. The client gets the same answer in both.
Nor does a target wait for the homes before every activation: a dead one would add its wait to the pause, and a source that sends both sets of seals at once is ahead of any home.

**A target that lies too**, or runs 0.3.0 as its source does (`a_member_takes_no_branch_that_a_source_and_a_target_sign_from_a_failed_order`). A member has been away since before the order, and reaches only those two.
In one world the handoff succeeded and the owner has been away since. In the other it failed, and the two sign the record later. Every signature of the owner's that the member can be shown exists in both.
A word of the owner after the activation would tell them apart, but the group would then be unserved until the owner came back, and no stored chain has one. So for new chains this is a price, and no impossibility. The source needs no order for this harm: it can as well go on
with its own tenure ([K61](K61-a-former-authority-gives-receipts.md)).

## A second reader's verdicts

By the tester of the handoff's third fixes, a model, from reading. No alternative was built. The text above has been corrected.

| Argument | Verdict |
|---|---|
| A promised target that hears only the source | Holds, but was stated too widely: another device, a new owner and the time between two questions to the homes are no impossibility. |
| Source and target both lie | Holds for chains that released readers must verify. Otherwise it shows a price. |

## An attempt to refute the limit

By a model that did not write the argument.
**It stands, and its three tests are kept.** A release that expired would close it, but the target cannot tell a late one from a delayed one, and refusing leaves an honest group with no server.
Against a source and a target that both lie, only a second signature by the owner after the copy would help. Both could still hold that back, and every handoff would need her online to its end.

## The limits again

**A source that lies, and a promised target that hears from nobody else: impossible,** as long as a released group must come to be served without its owner ([K68](K68-nobody-serves-a-released-group.md)).
The two worlds above give the target the same bytes. If it waits for the owner, an honest group stays unserved for as long as she is away.

**A source that is only rolled back: fixed, if the group's authority can reach the target.** Before its rollback it was honest. So an abort now leaves a debt to the target, as to a former server, which goes with the group until that target has no copy.
The target files the chain that it is sent, and drops its copy by that. This needs no home, and not the device that gave the first order. Only the source's word names such a target, so no loss or dispute counts it as a witness.

It costs one call after an abort, and the usual retries to a target that never answers. The test is `a_promise_is_of_no_use_an_hour_after_the_next_handoff_from_another_device`, which was an expected failure first.

**Both lie: open, for lack of time.** A second signature by the owner after the copy closes it only if it is also the point of no return, so that any failure after it is a declared loss. Otherwise the two get it, and then report a failure.
That is a new record for every reader, and a handoff that stops when its command is interrupted. The expected failure is `an_absent_member_takes_no_branch_that_a_source_and_a_target_sign_from_a_failed_order`.

## No last word helps

The paragraph above was wrong to think that a second signature closes it. However many a handoff takes, the owner gives a last one, after which the two servers have all that an honest handoff shows its readers.
They take it, and fall silent. If the owner can then never go elsewhere, two liars hold the group for good. If she can, by an order or by a declared loss, there are two branches.

The absent member reaches only those two. They show the bytes of the world in which that handoff succeeded and the owner has been away since, which the member must accept there.
Only a word from the owner or a third server that is newer than the request tells them apart, and to wait for one lets an absent owner or a dead hint stop the group. So this is the limit of a client that hears from nobody who knows better.

## A second reading of that

By the tester of the handoff's fourth fixes, a model, from reading. Nothing was built.

**The harm is impossible to prevent, but the bug as it is named is a price.** Two liars can always leave an absent member on a branch, as any authority can after a declared loss.
But the argument needs a handoff that the owner has made final. Today an order is enough, and she is told that it failed and that nothing was lost.
If her last signature were the point of no return, as the section before proposes, an order that failed would give no branch, and each branch would have a declared loss that she and the members see.
That costs a new record, and an owner who stays to the end. The expected failure should stay.

## Beside two of three

Leases do not touch it, since they bind only honest servers. **It is none of that design's three limits, and stays open.** The honest half, a source that is rolled back, is closed where the source names a witness, and is the third limit otherwise.

## The argument, in short

For a second reader. The claim is that no design keeps an absent member off a branch that two lying servers sign.

1. An honest handoff must be readable by a member who reaches only its two servers, or a dead hint or an absent owner would stop the group.
2. So the two, once they have the owner's last message, hold all that this member needs. They can keep it, and tell the owner nothing.
3. She must then be able to go on elsewhere, or two servers hold her group for good.
4. They now show the member the bytes of the honest world.

A further signature only moves step 2, and renames step 3 from an abort to a declared loss. The member is on the same false branch, which is the stated limit of a client that hears from nobody who knows better. The honest half, a source that goes back, is closed by a witness, or is the third limit.

**A second reader, a model, [did not refute this](../runs/a-newcomers-trials.md).** So it is a [stated limit](../../docs/promises.md#nobody-who-knows-better-is-heard). Its test is kept as it was, marked to fail.
