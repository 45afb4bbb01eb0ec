# K707: declining an offer that a ban had ended committed in the hidden circle

**Fixed.** Found by the tester of what a member sees, a model (the case `fronts/04`).

A circle's fold cannot see a ban from the group, so the authority checks that an offer still stands. It did so only for an `Accept`. A `Decline` was committed, and its receipt gave the circle's size. It now meets the same check, and gets what an absent circle gives.

The same mistake woke the user's home when the circle revoked an ended offer. Only a standing offer does that now.

The guards' tester suspected that an offer, a kick, a handoff and a return within one second keep the offer. On simulated time, with handoffs of 50 to 360 ms, the return always fell in the next second. That story is kept as a test, which has never failed.

**Test**, which failed without the fix: `an_offer_that_a_ban_has_ended_is_answered_as_one_to_an_absent_circle`.

## A standing offer

The first fix left the position in the receipt for declining a standing offer, and wrote that into the promises, since its holder could accept and leave. But that is seen as a stay, and a decliner was never a member.

The header in that receipt is now *blank*: its position, previous id, tree, counts and state root are zero, on a retry too. Both clients take a blank header only for a `Decline`,
and a statement vouches for no commit by one, so it is in no ledger, mandate or evidence. The log and the stream are unchanged.

| Option | Verdict |
|---|---|
| A new verdict with no header | Every write, batch and outbox would return a second type, and programs that use `decline` would break. |
| Keep the decline out of the circle | Its members are promised to see it, and a handoff would need another table. |
| **A blank header** | Built. No real state root is zero. |

**Cost.** The receipt's position is that of index 0, and its id is no commit's. It still signs the entry's hash and time. The decliner cannot prove a fork with it, and after a loss the record judges it by its time, as for any stream that cannot be read.
If they have entered the circle since, it is judged as index 0, which may be wrong, but the offer is then spent.

**Test**, which failed without the fix: `the_receipt_for_a_decline_shows_nothing_of_the_circle`. The judge now demands position 0, and looks for the entry in the final stream.
