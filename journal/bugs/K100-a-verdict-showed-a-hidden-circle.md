# K100: A handoff's outcome showed a hidden circle

Found by the tester of the record, a model, on real processes. It came with [the fix for dates](K4-a-handoff-purged-fresh-messages.md).

## How it showed

An owner who is in no circle hands a group to a server of 0.3.0 whose clock is 3 s ahead. The handoff failed exactly if a member had a hidden circle with a retention.

## Cause

Such a target cannot be told the true age of messages. The source let the group go unless a stream would lose by that, and looked at every stream.

## Fix

A source gives no group to a target of 0.3.0. It asks before the offer, with a `Misdated` for no attempt, so nothing is copied and the answer depends on nothing in the group.
Such a target would not check [the owner's mandate](../decisions/the-owners-mandate.md) either.

Not chosen: to look only at the owner's streams, which purges hidden circles early. Nor to decide by the clocks alone, since two right clocks differ by a second now and then, and the outcome would be left to chance.

## Test

`an_earlier_release_is_given_no_group_whatever_its_hidden_circles_hold`, in `crates/server/tests/server/handoff_times.rs`, seen to fail without the fix. It replaces two tests that required the outcome to depend on the streams.

The tester's script takes any failure for the bug, so it now exits 1 with the circle and without. Both get the same words and the same exit code.

## Cost

A group cannot go back to a server of 0.3.0 until that is upgraded. Each handoff takes one more round trip, before the offer.
