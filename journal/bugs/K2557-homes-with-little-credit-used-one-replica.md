# K2557: homes with little credit use one replica

**Open.** A fix was built and taken back. Found by a tester, a model.

**How it shows.** 930 joins a second came through 30 homes to an authority that carried 600 to 850. The median join took 10 to 16 s at some homes, and under 1 s at others of their size.

**Cause.** Late answers cut a home's credit to 8 places, and a join leaves its trunk's replica only once 16 more are under way there. So the homes of the busiest replica never try the others.

**Tried.** A margin of 2 while the authority says that it is overloaded. The homes then used all three replicas, and the worst waited 6.4 s where small ones waited 0.8. But on narrow links it costs connections, and answers in full, and `full_links.rs` failed.

| Margin | Dials in that test's rush, seeds 1 to 5. The bound is 400. |
|---|---|
| 2 | 241, 403, 131, 211, 132 |
| 4 | 222, 452, 129, 130, 138 |
| **16** | 256, 237, 81, 85, 102 |

The authority's word does not say whether processors or the link are short, and spreading helps only with the first.

**Kept.** Each home's weight had 1/256 of all members added, which by arithmetic spares small homes a slight overload wholly. That is now only the least weight. The case was not run again after that.

**Expected failure.** `a_home_with_little_credit_at_an_overloaded_authority_uses_every_replica`, in `trunk/src/home_end/tests.rs`.
