# K60: An order to hand off never ends

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

The owner's handoff to one server fails, and the group then goes to a second. An hour later the source offers the old order again. Its
target is honest, takes the group, and gives a member a receipt for a position and tenure at which the true authority has another commit.
The test's source is the unchanged server, put back to a moment at which it held the order.

## Cause

An `Order` names the chain's last record, a tenure and a server, but no time. Nothing of the owner's outranks it, so the target cannot tell
it from a fresh one.

## Expected failures

- `the_order_of_a_failed_handoff_is_of_no_use_an_hour_after_the_next`, in `crates/server/tests/known/former_authorities.rs`

A dishonest target could ignore any end of an order, so a reader would also need a later word of the owner.
