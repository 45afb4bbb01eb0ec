# K1259: an open page kept purged names

**Fixed for members, and open for offers.** Found by the tester of the homes, a model.

**Cause.** After a purge the page asked for names again only if it knew of a former member. A light tail skips the ban, so it knew of none.

**Fix.** It also asks for each name on screen that the roster's last edit may have outdated.

**Open.** An offer that has died with its maker's right stays on screen until the next snapshot, with the circle's name even if that was purged. The authority sends no `Offers` frame for either. No fix was tried. The expected failure is in `known/purges.rs`.

**Test.** `a name goes that is purged after its member was banned` in the page's `names.test.ts`.
