# K61: A former authority gives receipts for writes that are not saved

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

A member misses a handoff, and the former authority goes on with its old state and key. The member's next write gets a receipt, and is not
in the true history. The test's client even has the new authority among its hints.

## Cause

A call outside a session asks nobody but the last authority that it knows. Only a session asks a hint, after a minute or two.

## Expected failures

- `a_member_who_missed_a_handoff_gets_no_receipt_from_the_former_authority`, in `crates/server/tests/known/former_authorities.rs`

A client that can reach no better source cannot tell. The test asks only for what one with such a source could do.
