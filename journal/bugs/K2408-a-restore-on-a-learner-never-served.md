# K2408: a restore on a learner never served

**Fixed.** Found by the tester of one server's core (`core7/09`), a model.

**How it showed.** No log ever had a leader.

**Cause.** A restored log is founded with the voters alone, and only a member could make itself a voter.

**Fix.** Whoever has the best log may, and enters itself as its config lists it. Members win a tie, and one that is no member first hears all that its config lists.

**Test.** `overruling::a_backup_may_be_laid_out_at_learners`.

**Cost.** None.
