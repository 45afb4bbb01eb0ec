# K761: a rated link admits more people than its uses

**Fixed** for links made from now on. Found by the tester of the guards, a model, on 0.5.0: the case `guards/05`.

**How it showed.** A link had `--with Council --uses 2 --rate 1`. A member used it. A newcomer then got the group, but the rate kept him from the circle. A minute later a third person entered that, and he could not.

**Cause.** A join that is refused for its rate spent no use of the circle's invite.

**Fix.** [The link has one count of people](../decisions/tied-invites.md), so his place waits for him. Sharing the rate's meter would have mended only this story. He is still not told to wait, since a circle answers as an absent one does.

**Test.** `a_rate_that_holds_someone_back_from_a_circle_keeps_their_place_there` in `whole/doors.rs`.
