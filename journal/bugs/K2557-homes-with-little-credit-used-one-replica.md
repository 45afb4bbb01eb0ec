# K2557: homes with little credit used one replica

**Fixed.** Found by a tester, a model.

**How it showed.** 930 joins a second came through 30 homes to an authority that carried 600 to 850. The median join took 10 to 16 s at some homes, and under 1 s at others of their size.

**Cause.** Late answers cut a home's credit to 8 places, and a join left its trunk's replica only once 16 more were under way there. So the homes of the busiest replica never tried the others.

**Fix.** While the authority says that it is overloaded, that margin is 2.

**Test.** `a_home_with_little_credit_at_an_overloaded_authority_uses_every_replica`, in `trunk/src/home_end/tests.rs`.

**Cost.** In an overload more answers come in full, since only the trunk's replica knows what the home holds.
