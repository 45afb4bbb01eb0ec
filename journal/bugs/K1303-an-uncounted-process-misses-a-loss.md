# K1303: a second process that no store counts can miss a loss

**Closed** by [telling of losses](../decisions/after-a-loss-tell.md). Every loss is told. The test is in `whole/told_losses.rs`. What follows is the state before that.

It is what is left of [K1300](K1300-a-resumed-reader-misses-a-loss.md). The reviewer of the clients' fixes, a model, found it by reading, and showed it in simulated time only.

Two processes share one saved state, by `merge` or through a store whose updates fail for one of them. That one is given a commit and never saves. The other has a session open, but has not seen the commit when a loss takes it.
The session leaves `Lost` out, and saves a cursor beyond the hole. So the first is not told at its next start either. A full session still delivers the loss commit.

**Why it stays.** The session's state is the same as with no second process, where K630 demands silence. Always telling would close it, and have every open tail warn after a loss of nothing. That was not built.

**Test.** An expected failure in `known/told_losses.rs`.
