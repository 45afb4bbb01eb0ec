# K2755: confirming the time ended fresh timeouts, and renewed allowances

**Fixed.** A tester, which was a model, found it (`rules7/03`). After a stop of two hours a server took a timeout of an hour. The operator confirmed the time, and the timeout was over. By the same cause a leap of a day gave a moderator a second allowance against seniors.

**Cause.** Their ends are counted from the time that was in doubt.

**Fix.** While the time is in doubt a timeout is put off, as a new invite is. So is a guarded moderator's act against a senior or an old text, if the leap is a day or more. Lengthening was weighed: a timeout's end is in the fold, where only a moderator's entry may change it, and a hidden second end could be neither listed nor lifted.

**Cost.** Until the operator confirms, nobody can give a timeout. Lifting one, kicks, bans and lockdowns work. A leap of under a day still shortens a moderator's day by its length.

**Test.** `no_timeout_is_given_that_a_confirmed_leap_would_shorten`, `a_moderator_spends_no_allowance_that_a_confirmed_leap_would_renew`.
