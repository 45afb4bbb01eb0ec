# K2504: a learner on a quick disk makes all voters yield

**Fixed.** Found by a tester, a model. With syncs of 300 ms at all three voters and a quick learner, there were over 60 elections in 45 s, and writes failed.

**Cause.** A replica yields if a fellow is quicker and fit. Learners counted, so each leader stepped down, to a voter that did the same.

**Fix.** Only a replica that votes in every log is asked. Voters therefore behave as they would with no learner.

**Test.** `slow_voters_do_not_yield_to_a_quick_learner`.
