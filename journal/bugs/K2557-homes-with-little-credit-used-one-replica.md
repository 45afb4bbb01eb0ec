# K2557: homes with little credit used one replica

**The cause is fixed, but the tester's case was not seen to pass.** Found by a tester, a model.

**How it showed.** 930 joins a second came through 30 homes to an authority that carried 600 to 850. The median join took 10 to 16 s at some homes, and under 1 s at others of their size.

**Cause.** Late answers cut a home's credit to 8 places, and a join left its trunk's replica only once 16 more were under way there. So the homes of the busiest replica never tried the others.

**Fix.** While the authority says that it is overloaded and a home has at most 32 requests under way, that margin is 2.

The homes then used all three replicas, but the largest still waited 6.4 s and small ones 0.8. Each home's weight had 1/256 of all members added, which by arithmetic spares the small ones a slight overload wholly. That is now only the least weight. The case was not run again after that.

**Test.** `a_home_with_little_credit_at_an_overloaded_authority_uses_every_replica`, in `trunk/src/home_end/tests.rs`.

**Cost.** In an overload more answers come in full, since only the trunk's replica knows what the home holds.
