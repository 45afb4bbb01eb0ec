# K2553: users bounced off a full front, and lost their turns

**Fixed.** Found by a tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| With no arrivals a front fetched 10,000 to 18,000 snapshots in 25 s, and served none. | A check of the home never waited, so a full front passed it. A user whom the authority had no room for came back at once, had a snapshot fetched, and was sent on again. | While returns wait too long, a new one is told `Congested` before anything is fetched, and so is a check. |
| When one of two fronts died, nearly all its readers were direct within 4 s, where they should take 20. | `CutOff` or `Congested` cleared the turn of a tail that was being reopened. | It keeps its turn, in both libraries. |

**Tests.** `a_large_groups_readers_who_are_sent_on_leave_evenly_within_a_minute`, in `client/src/router/tests.rs`, and `a_full_link_sends_returns_on_before_their_snapshots_are_fetched`, in `serving/src/egress`.

**Cost.** A request for the time at a full front is sent on too, since it cannot be told from a check.
