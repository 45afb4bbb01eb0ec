# K2410: a growth that never began stopped each start

**Fixed.** Found by the tester of field cases (`field7/02`), a model.

**How it showed.** A home of one replica was told to grow, at wrong addresses. The plan could not be withdrawn, and the next start waited for the newcomers.

**Cause.** Shrinking was judged by the planned voters, and a sole voter waited for every member.

**Fix.** A plan can be withdrawn until a newcomer has voted. A sole voter waits only for the voters of its config, which is all that shows a disk from before a growth anyway.

**Test.** `overruling::a_growth_whose_newcomers_never_ran_holds_up_no_start_under_the_old_config`.

**Cost.** None.
