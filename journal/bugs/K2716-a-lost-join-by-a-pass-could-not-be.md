# K2716: a lost join by a pass could not be repeated

**Fixed.** A tester, which was a model, found it in this round. From two minutes after the join, the repeat was refused for a bad signature.

**Cause.** The question for the turn carried no pass, so its proof was checked as a link's.

**Fix.** It carries the pass, and the new deadline ends no later than that.

**Test.** `a_lost_join_is_repeated_by_its_pass_for_as_long_as_that_lasts`. TypeScript is shown only by the tester's script.
