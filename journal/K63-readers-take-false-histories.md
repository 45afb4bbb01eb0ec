# K63: Readers take a history that no fold would make

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

The authority withholds a message behind a `Purge` that a stranger to the group has signed, and the reader accepts the page. It also accepts
one entry twice in a row, in the same page.

## Cause

A reader checks each slot's link and signature, but has no proof of the signer's role, and does not compare entries. Only an audit from
position 0 folds them.

## Expected failures

- `a_purge_that_a_stranger_signed_withholds_nothing`, in `crates/server/tests/known/false_histories.rs`
- `an_entry_that_stands_twice_in_a_page_is_a_lie`, in `crates/server/tests/known/false_histories.rs`

No test shows a raised floor, or a circle's seal that is only the authority's word.
