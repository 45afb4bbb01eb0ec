# K34: an offer to a circle outlived a ban from the group

**Found by** a tester who worked from other systems' bug reports, a model. A member with an open offer was banned from the group, let back in, and walked into the circle. Under `full` they read what it had written meanwhile. A kick or a leave did the same.

**Cause.** A removal from the group goes through the circles that the user is in. A circle's fold sees only its own stream.

**Fix.** The authority neither lists nor honours an offer that is older than the member's present stay (`machine/src/offers.rs`). That follows from the commits' times, so it holds after a handoff, and for offers made before the upgrade.
Times are in seconds, so nobody returns in the second of their removal: the return waits for the next. `invite list` shows an ended offer as dead. The fold is unchanged, and commands of older formats replay as they did.

**Options not taken.** A `Removal` in the offering circle: released clients' folds refuse that for someone who is not in it, and would call the authority a liar. Moving the return's time past the offer's: the group would see that a hidden circle had made one.

**Within one second.** The first fix noted such an offer in the tenure's state. `invite list` could not see the note and called the offer live, and a handoff lost it. Copying the note would have taken a new request
and an addition to listings. Delaying only a return that follows an offer would show the group that a hidden circle had made one. So every return in the second of its removal waits, and the times alone decide.
The tenure keeps who was removed in the latest second. A target works that out as it imports, so it holds across a handoff too.

**Cost.** Such a return takes up to a second longer. An offer, a removal and a return that 0.3.0 committed within one second cannot be told apart from a new offer, which then stands until it expires.

**Tests.** `an_offer_ends_when_its_user_is_out_of_the_group` and `an_offer_that_a_ban_has_ended_is_listed_as_dead`, both seen to fail without the fix. `an_offer_that_ended_within_its_first_second_stays_ended_after_a_handoff` and `an_offer_that_ended_within_its_first_second_is_listed_as_dead` were the expected failures.
`an_offer_stays_ended_if_a_handoff_falls_between_the_removal_and_the_return` guards the import. **Script:** the tester's `field/4`.
