# K1104: a refused order shows a kept copy, and so a hidden write

**Fixed for all but the owner.** Found by the tester of the fixes for rescues, a model. A stranger's `Reopen` got `NotAllowed` from a former standby or server that kept a copy, and `Chain` from one that did not. A copy may be kept for one write in a hidden circle (the case `r2-rescues/03`).

**Cause.** The order's signature was looked at only if there was a copy.

**Fix.** It is checked first. Without the owner key's signature, or without a copy, the answer follows from the chain alone: `NotAllowed` for the next order, and `Chain` for any other.

**Cost.** One check of a signature at a server with no copy.

**What stays.** Whoever has the owner key can tell whether a former server, or an overruled standby, has a copy, since the group can be ordered to go on from it.

**Test.** `no_refused_order_shows_whether_a_former_standby_keeps_a_copy`, seen to fail without the fix.
