# K734: a stalled standby says that it is a second behind

**Fixed.** Found by the testers of the stated limits and of rescues, both models, on real processes: the cases `limits/01` and `rescue/05`.

**How it showed.** The source's time was ahead of the standby's, by a wrong boot or by slow clocks at the standby. The feed stalled, `standby show` said "at most 1 s behind", and a rescue had 0 of 10 saved messages.

**Cause.** The lag was the standby's time less the source's date of the last cut, and stopped at 0. In `limits/01` the stall itself came from [K67](K67-two-faults-lose-commits-silently.md): three seconds of a wrong clock put the source 8 hours ahead for days.

**Fix.** [Each cut is timed by the standby's own clock](../decisions/a-cut-is-timed-by-its-standby.md). The lag also counts a leap that the standby's clocks claim and its time has not followed, and a fifteenth more, since that time may have run slower.
A short wrong boot no longer moves the source's time, and the standby is a witness against a longer one. A feed that is refused fails `status` at the source.

**Cost.** One small request before a cut, at most once a second for a busy group and every 10 s for an idle one. A lag of 15 s or more is shown up to 7% too long.

**Clocks that are set back during a stop: fixed.** No reading of the standby's differs from a quick restart, so it needs another's clock. `Lag` now brings the owner's, since she is the one party who is sure to be there. A witness may be down, or there may be none.
Unless the cut is under 20 s old and was taken while this process ran, the lag is at least her clock less the earlier of the two servers' dates for the cut. Using her clock always would show a working feed as behind by any difference of the clocks.
The cost is that a stalled feed is shown too far behind, by as much as her clock is ahead of the slower server's. If her clock was set back too, nobody who takes part has seen the time pass.
The test is `the_lag_counts_a_stop_during_which_the_standbys_clocks_were_set_back`, the former expected failure.

A copy that 0.5.0 left goes by its date until its first new cut.

**Tests.** In `standby_clocks`, each seen to fail: `the_lag_is_the_true_one_whichever_clocks_are_ahead` (0 s for 45), `the_lag_counts_the_time_that_a_cut_was_on_its_way` and `the_lag_counts_a_stop_of_the_standby_that_its_time_has_not_followed`.
