# K2706: a repeat of lost commits put its user out of the group

**Fixed.** A tester, which was a model, found it (`record7/09`). `lost --repeat` repeated a leave, and passed over the join after it.

**Cause.** A join was given up if its turn had passed, since an outsider cannot read whether it landed. A change of name takes a turn too.

**Fix.** That holds only for a join that may have landed: one that has left with no answer, or that is not lost for certain.

**Test.** `a_lost_return_is_repeated_although_a_later_name_has_taken_its_turn`, and its like in `shared-stores.test.ts`.
