# K707: declining an offer that a ban had ended committed in the hidden circle

**Fixed.** Found by the tester of what a member sees, a model (the case `fronts/04`).

A circle's fold cannot see a ban from the group, so the authority checks that an offer still stands. It did so only for an `Accept`. A `Decline` was committed, and its receipt gave the circle's size. It now meets the same check, and gets what an absent circle gives.

The same mistake woke the user's home when the circle revoked an ended offer. Only a standing offer does that now.

The receipt for declining a standing offer still has a position. We weighed an answer with no header, and left it: the circle has admitted that user, who learns more by accepting and leaving, and a write with no receipt cannot be checked against a loss.

The guards' tester suspected that an offer, a kick, a handoff and a return within one second keep the offer. On simulated time, with handoffs of 50 to 360 ms, the return always fell in the next second. That story is kept as a test, which has never failed.

**Test**, which failed without the fix: `an_offer_that_a_ban_has_ended_is_answered_as_one_to_an_absent_circle`.
