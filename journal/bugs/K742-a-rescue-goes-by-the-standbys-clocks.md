# K742 and K909: a rescue goes by the standby's clocks

**Fixed.** K742 was found by the tester of rescues, a model, on real processes: the case `rescue/06`. K909 was found by the tester who checks a record against the promises, also a model.

**How it showed.** With the standby's clocks 9 minutes fast and a retention of 5, a rescue purged a message that was seconds old (K742). With them 5 minutes slow, an expired link admitted people again, and busy circles refused every write (K909).

**Cause.** A handoff measures how far the two servers' times differ, and a feed did not. The rescued group took the standby's time, or the date of the last group-wide commit if that was later.

**Fix.** A rescue dates the group as if it had been handed over at its last [timed cut](../decisions/a-cut-is-timed-by-its-standby.md). Two more ways to an early purge had the same cause:

- A leap that the standby's time made between the last cut and the rescue passed for time in which messages had aged. It now counts as it does for any group there.
- The source said which of its commits are dated too early only when a feed began. It now says so again whenever that changes, before the next cut.

**Cost.** Messages are purged late by as long as the last cut was on its way.

**Invites: fixed.** At a standby that was ahead, the group's time leapt forward, and invites ended that much sooner. The group now goes on from its own time, and gains one second in 16 on its log, as one that is ahead loses. If the clocks are set right, the log loses the same, and the group's time is true.
Messages age by the log's time meanwhile. A target or a new standby is told what was gained, so that it purges nothing early.

**Cost.** While the clocks stay wrong, an invite ends up to a seventeenth of its life early. If it was the source that was behind, the group needs 16 times as long to reach the true time, and is refused a handoff until it is within a minute, as it was at its source.
Never gaining would keep invites exact, but such a group could then never be handed off.
The tests are `a_rescue_at_a_standby_that_is_ahead_ends_no_invite`, the former expected failure, and `a_group_that_gains_on_its_log_purges_nothing_early_after_a_handoff`.

**Tests.** In `standby_clocks`, each seen to fail: `a_rescue_purges_on_time_whichever_clocks_are_ahead`, `a_rescue_purges_nothing_by_a_leap_of_the_standby_after_its_last_cut`, `a_rescue_purges_nothing_by_a_leap_that_the_source_made_during_the_feed` and `a_rescue_at_a_slow_standby_revives_no_invite`.
