# K2756: a handoff or a rescue renewed a moderator's allowance against seniors' texts

**Fixed.** A tester, which was a model, found it (`rules7/05`). A moderator purged the day's 1,024, the group moved, and 1,024 more went.

**Cause.** Only the authority knows that a recent purge takes a senior's text, so a copy's fold counted nothing.

**Fix.** Each counted purge leaves marks among the refusals, one for each bit of its count (`Rule::AllowancesTravel`). Those go with every cut, and 0.7.0 carries them too. Sending the meters with slow mode's waits was the other way, but a wait has no count, and follows its cut.

**Test.** `neither_a_handoff_nor_a_rescue_renews_the_allowance_against_seniors_texts`.
