# K1036: a rescue that lost nothing leaves the old server its copy

**Fixed.** Found by the second tester of the operator's tools, a model, on real processes. It took a circle, and any write after the standby's first cut.

**Cause.** A standby is sent the history's runs only once, so it could not show that it had the circle's commits.

**Fix.** A stopped copy [compares its heads](K87-a-stopped-tenure-was-kept-for-good.md) across a loss anyway, and is erased if the successor has them all.

**Test.** `a_rescue_that_has_lost_nothing_leaves_the_old_server_no_copy`.
