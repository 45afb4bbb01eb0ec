# K907: the old server erases circles that the standby never got

**Fixed.** Found by the tester who checks a record against the promises, a model, on real processes.

**How it showed.** A standby was catching up when its source died, and the group was rescued. The old server returned, and erased its stopped copy unasked, with the only copy of 81 saved messages in a circle.

**Cause.** Circles are compared by runs of commits. The feed sent its runs first and their commits afterwards, so the rescued group vouched for commits that it lacked.

**Fix.** The runs follow the first cut that the standby has taken. Dates still go ahead of it, with no runs.

Cutting the runs down at the rescue was not built. They count erased circles' commits too, which a standby does not know.

**Cost.** One more request when a feed begins. If the source dies in between, a former server's copy stays until its operator drops it.

**Test.** `feeds::the_old_server_keeps_circles_that_a_standby_was_still_catching_up_with`, seen to fail.
