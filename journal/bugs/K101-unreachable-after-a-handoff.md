# K101: A handoff that had happened was called unreachable

Found by the tester of the record, a model, on real processes.

## How it showed

The owner's machine cannot reach the target. The group moves, and the command exits 3 with "try again later" and no word of that. The homes get no endorsement.

## Cause

After the handoff the client waits for the new tenure's first answer. Only a refusal of that was marked as coming after a change, and any failure skipped the endorsement.

## Fix

Any failure but a lie is now `PartlyDone`, with exit code 8 and the words "the group is handed off". The homes are told in any case, since the record cannot be taken back.

## Test

`an_owner_who_loses_the_target_during_a_handoff_is_told_that_it_has_happened`, in `crates/server/tests/server/handoffs.rs`, seen to fail without the fix.

The tester's script and its control pass, but the script no longer gets this far: an owner who never reaches the target gives it [no mandate](../decisions/the-owners-mandate.md), so the group stays, and exit 3 is true.
