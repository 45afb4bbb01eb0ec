# K62: A source leaves commits and refusals out of the copy

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

The owner has the receipt of a ban. The source goes back to before it, and that same client hands the group on. The target takes the copy,
and the banned member writes there. In the same way an entry that was refused for good is saved by the successor.

## Cause

The target checks that the copy is a valid history, and not that it descends from any head which the owner or a home holds. The order names
no head. Refusals are outside the history, so nothing binds the source to pass them on.

## Expected failures

- `a_target_takes_no_copy_without_a_ban_for_which_the_owner_has_a_receipt`, in `crates/server/tests/known/dishonest_sources.rs`
- `a_refusal_holds_although_the_source_keeps_it_from_the_target`, in `crates/server/tests/known/dishonest_sources.rs`
