# K2025: a home takes an outage for the length of the path

**Fixed.** Found while tracing K1660, by pausing an authority again and again just after a join. In 6 outages of 91, in runs of several, its home said "wait" for 18 to 38 s before it called the authority down.

**Cause,** shown in the trunk's machine alone: a change of readers that waited through an outage counted as a round trip. That more than doubles the timeout, and the next outage then lasts longer. Pings had a guard against this, and changes had none.

**Fix.** Time within an outage does not count. The loop on real processes was not run again.

**Test.** `a_change_that_waits_through_an_outage_is_no_measure_of_the_path`, seen to fail.
