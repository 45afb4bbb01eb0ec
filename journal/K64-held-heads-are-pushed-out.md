# K64: A true head is pushed out, and some forks leave no evidence

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

A member has a receipt in a circle. The authority shows their removal, and then 5,000 circles which it takes back. It then shows another
message at the receipt's position, and the client accepts that. Apart from this, a longer history that lacks a verified head is refused as
`Lied`, with nothing to show to others.

## Cause

`Receipts::trim` drops the oldest hidden heads beyond 4,096. `Evidence` needs two signed heads of one position, and the client does not keep
the proof that a later head has another commit there.

## Expected failures

- `false_circles_do_not_push_a_true_head_out`, in `crates/server/tests/known/held_heads.rs`
- `a_longer_history_without_a_verified_head_leaves_evidence`, in `crates/server/tests/known/held_heads.rs`

Also run once with the trigger left out. With 2,500 circles the other past is refused.
