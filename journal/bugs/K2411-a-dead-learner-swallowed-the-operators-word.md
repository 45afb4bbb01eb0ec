# K2411: a dead learner swallowed the operator's word

**Fixed.** Found by the tester of the operator's tools (`operator7/14`), a model.

**How it showed.** `confirm loss` succeeded, nothing happened, and `status` asked for it again.

**Cause.** A start in doubt needs every member, since a learner's disk may be the best. The status showed the doubt, and not who was awaited.

**Fix.** A doubt is shown only once all members have answered, and while they go on answering. Until then `status` names the replica, and the word is refused.

**Test.** `overruling::a_start_in_doubt_says_which_learner_it_waits_for`.

**Cost.** None.
