# K2550: a pacer's debt had no bound

**Fixed.** Found by a tester, a model, after the full house collapsed in 0.7.0.

**How it showed.** After its link had stuttered for 20 s, an authority cut about 10,000 snapshots in 14 s on a perfect link, and gained no tail. It sent no return, tail or page until it was restarted.

**Cause.** Each status to a waiting caller was charged to the link, and statuses never wait. At the least rate 366 waiters used all of it, and more put the next turn ever further off. The debt was kept as a time, so neither a higher rate nor the end of the limit lowered it.

**Fix.** Statuses are not charged. The debt is in bytes, is at most a quarter of a second of the rate, and goes with the limit. Five metrics named `guildhall_link_*` show the limit, the debt, who waits and who was sent on.

**Tests.** `no_debt_outlasts_a_quarter_of_a_second`, in `flow/src/link_rate/tests.rs`, and `a_link_that_stutters_for_half_a_minute_costs_no_dial_and_no_snapshot`, in `bounded/calming.rs`. The test network's links can now stall.

**Cost.** A frame that is larger than a quarter of a second of the rate is not paid for in full.
