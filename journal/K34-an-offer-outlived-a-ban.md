# K34: an offer to a circle outlived a ban from the group

**Found by** a tester who worked from other systems' bug reports, a model. A member with an open offer was banned from the group, let back in, and walked into the circle. Under `full` they read what it had written meanwhile. A kick or a leave did the same.

**Cause.** A removal from the group goes through the circles that the user is in. A circle's fold sees only its own stream.

**Fix.** The authority neither lists nor honours an offer that is older than the member's present stay (`machine/src/offers.rs`). That follows from the commits' times, so it holds after a handoff, and for offers made before the upgrade.
Times are in seconds, so an offer that is made in the very second of a removal is also noted in the tenure's state. `invite list` shows an ended offer as dead. The fold is unchanged, and commands of older formats replay as they did.

**Options not taken.** A `Removal` in the offering circle: released clients' folds refuse that for someone who is not in it, and would call the authority a liar. Moving the return's time past the offer's: the group would see that a hidden circle had made one.

**What remains.** If the offer, the removal and the return all fall in one second, `invite list` still calls the offer live, and a later handoff brings it back, since the tenure's note is not copied. The expected failures are in `crates/guildhall/tests/known/stale_lines.rs` and `crates/client/tests/client/governing.rs`.

**Tests.** `an_offer_ends_when_its_user_is_out_of_the_group` and `an_offer_that_a_ban_has_ended_is_listed_as_dead`, both seen to fail without the fix. **Script:** the tester's `field/4`.
