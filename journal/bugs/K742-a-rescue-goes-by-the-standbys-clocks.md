# K742 and K909: a rescue goes by the standby's clocks

**Fixed.** K742 was found by the tester of rescues, a model, on real processes: the case `rescue/06`. K909 was found by the tester who checks a record against the promises, also a model.

**How it showed.** With the standby's clocks 9 minutes fast and a retention of 5, a rescue purged a message that was seconds old (K742). With them 5 minutes slow, an expired link admitted people again, and busy circles refused every write (K909).

**Cause.** A handoff measures how far the two servers' times differ, and a feed did not. The rescued group took the standby's time, or the date of the last group-wide commit if that was later.

**Fix.** A rescue dates the group as if it had been handed over at its last [timed cut](../decisions/a-cut-is-timed-by-its-standby.md). Two more ways to an early purge had the same cause:

- A leap that the standby's time made between the last cut and the rescue passed for time in which messages had aged. It now counts as it does for any group there.
- The source said which of its commits are dated too early only when a feed began. It now says so again whenever that changes, before the next cut.

**Cost.** Messages are purged late by as long as the last cut was on its way.

**What remains.** At a standby that is ahead, the group's time leaps forward, so invites end that much sooner. A group's time cannot be behind its log's. That is **open**, with an expected failure in `known/wrong_clocks.rs`. Nothing was built.

**Tests.** In `standby_clocks`, each seen to fail: `a_rescue_purges_on_time_whichever_clocks_are_ahead`, `a_rescue_purges_nothing_by_a_leap_of_the_standby_after_its_last_cut`, `a_rescue_purges_nothing_by_a_leap_that_the_source_made_during_the_feed` and `a_rescue_at_a_slow_standby_revives_no_invite`.
