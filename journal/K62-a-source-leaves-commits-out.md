# K62: A source leaves commits and refusals out of the copy

**Partly open.** Found by a model that read the journal and the manual.

## How it showed

The owner has the receipt of a ban. The source goes back to before it, and that same client hands the group on. The target takes the copy,
and the banned member writes there. In the same way an entry that was refused for good is saved by the successor.

## Cause

The target checked that the copy is a valid history, and not that it descends from any head which someone holds.

## Fix

[The owner's mandate](the-owners-mandate.md) has the heads and receipts that the client holds of the present tenure. The import stops at each and compares the id, on every replica.
A copy that lacks one is dropped before the promise, so before any write waits, and the owner is told `CopyFailed`. A head vouches for all before it, so this covers every member's commits up to there.

An owner whose group has really lost commits uses `move_despite_loss`, or `handoff --accept-loss`, which send no heads.

## Tests

In `crates/server/tests/server/mandates.rs`:

- `a_target_takes_no_copy_without_a_ban_for_which_the_owner_has_a_receipt`, for the group and a circle, with a history that is cut short and one that goes on otherwise. Seen to fail without the check.
- `heads_anywhere_in_a_long_history_are_found_although_some_are_purged`
- `a_false_head_does_not_show_the_owner_whether_a_circle_exists` and `a_circle_that_was_erased_unknown_to_the_owners_device_stops_no_handoff`

`an_owner_can_hand_on_a_group_that_has_lost_commits`, in `crates/guildhall/tests/cli/governance.rs`, runs the way out on real processes. No tester's script shows this bug.

## What remains

The expected failures are in `crates/server/tests/known/dishonest_sources.rs`.

**A commit that the owner has not seen** (`a_target_takes_no_copy_without_a_message_that_only_its_author_has_seen`). A member with no home gets a receipt and goes away. The source drops that commit.
The owner, the homes and the target then see exactly what they would if the member had never written. Only the member can tell, and does when they come back.

That argument does not cover commits which a home has relayed. The homes' heads were not added. A home would have to give heads of hidden circles to whoever shows an order, and the owner can
order a server of their own without the source or the members ever hearing of it. For the group-wide stream alone it is possible, and would add only the commits since the command's own snapshot.
It needs a new call to homes, and was not built.

**A whole circle of the owner's** (`a_target_takes_no_copy_without_a_whole_circle_of_the_owners`), or one that is cut back to before the owner entered. In one world the owner left it from another device, and it was emptied and erased.
In the other the source dropped it. The ordering client and the target see the same, unless the head is under 300 s old. To refuse both would also show any owner whether a circle that they have left still exists.
The test's head is that young, so its case could be told apart, with the receipt's signed time in the mandate. A source would only have to wait.

**A refusal** (`a_refusal_holds_although_the_source_keeps_it_from_the_target`). In one world the source refused an entry and hid that. In the other the entry never reached the source, and its author
retries at the target, which must save it. The target sees the same entry, and the owner knows of neither. An entry does not say when it was signed, so to refuse all that may be older than the handoff is to refuse
every write for 300 s. Nor would it help: the source can commit the entry itself before its seal. The signed refusal and the receipt show that it lied.

## What a second reader found

The tester of the handoff's fixes, a model, let the arguments for unseen commits and for refusals stand. That for a whole circle does not: an honest source erases none during a handoff, so the mandate could carry a fresh snapshot. The target also ignores the heads of a repeated `handoff`. Neither has been tried.

**Expected failure.** For the repeat, `a_repeated_order_pins_a_ban_that_was_made_since_the_first`
