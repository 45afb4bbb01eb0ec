# K63: Readers take a history that no fold would make

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

The authority withholds a message behind a `Purge` that a stranger to the group has signed, and the reader accepts the page. It also accepts
one entry twice in a row, in the same page. And it accepts a floor that was raised to a commit which is not the member's join, and so hides
what came between.

## Cause

A reader checks each slot's link and signature. It has no proof of the signer's role or of the join behind a floor, and does not compare
entries. Only an audit from position 0 folds them.

## Expected failures

- `a_purge_that_a_stranger_signed_withholds_nothing`, in `crates/server/tests/known/false_histories.rs`
- `an_entry_that_stands_twice_in_a_page_is_a_lie`, in `crates/server/tests/known/false_histories.rs`
- `a_floor_at_a_commit_that_is_not_the_members_join_is_a_lie`, in `crates/server/tests/known/false_histories.rs`

No test shows a circle's seal that is only the authority's word.
