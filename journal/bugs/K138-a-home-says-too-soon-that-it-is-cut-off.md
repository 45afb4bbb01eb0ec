# K138: a home said that it was cut off before it had asked its other replicas

**Fixed.** Found by a model that was fixing the limits, when an unrelated change moved a test's random delays.

**How it showed.** The replica of a home that has the trunk loses its link to the authority. In 9 of 13 seeds all its users went direct, although two replicas still had a link.

**Cause.** A user's check that comes at once has the replica say "cut off" a second later. That is the very moment at which it [first asks its fellows](K48-a-home-stays-with-an-unfit-replica.md), so users heard it before the answer came.

**Fix.** It also asks them when the check comes. Holding the word back until they have answered would delay it by 5 s where the whole home is cut off.

**Test.** `users_join_and_follow_through_a_home_one_of_whose_replicas_reaches_only_them` now runs six seeds, of which four fail without the fix. It was not played on real processes.

**Cost.** Up to two more pings of the authority for each outage that a user has got through.
