# K1773: `standby show` escaped its newlines

**Fixed.** Found by a tester, a model. It printed `\u000a` before "Witness", since it passed several lines to the output as one.

**Test.** `a_dead_standby_can_be_dismissed_once_the_lease_is_over` reads the plain output.
