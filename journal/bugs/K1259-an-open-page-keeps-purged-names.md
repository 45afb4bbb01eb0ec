# K1259: an open page kept purged names

**Fixed.** Found by the tester of the homes, a model.

**Cause.** After a purge the page asked for names again only if it knew of a former member. A light tail skips the ban, so it knew of none.

**Fix.** It also asks for each name on screen that the roster's last edit may have outdated.

**Test.** `a name goes that is purged after its member was banned` in the page's `names.test.ts`.

## Offers

An offer that had died with its maker's right stayed on screen until the next snapshot, with the circle's name even if that was purged.

**Cause.** The page took its list for current until an `Offers` frame came. The protocol sends none for a lapse, or for a change of name, which is no news for someone outside.

**Fix.** While the user has an offer, a session of either library reads the list again every 30 s, and tells the application if it differs. It also reads it before it passes an `Offers` frame on, so that the application's list is never older than the one that it compares with. Those reads are its cost.
A frame from the authority lost: each purge or demotion would walk up to 65,536 offers while the log is applied, at any member's wish.

**Tests.** `an offer on an open page loses its circle's purged name`, in `names.test.ts`, and `server/private/offered_names.rs`, which was the expected failure.
