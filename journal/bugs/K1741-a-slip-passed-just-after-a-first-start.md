# K1741: a change of replicas just after a first start

**Fixed.** `placing::a_change_that_is_a_slip_is_refused_…` failed in two runs of the whole suite in one process, and passed in two with a process for each test.

**Cause.** A log's founding membership has no addresses, since every founder must derive the same one. The first leader records them as plan 1, up to a second later.
An operator's plan that came within that second took its place. A founder that this plan removed was then a voter with no address, and a newcomer, which must ask every voter, waited for good.
The same gap let a renumbered config pass its check.

| Option | Verdict |
|---|---|
| Take a missing address from the replica's own contacts, for the check | Built first. It mended the check, and so uncovered the wait. |
| Fill in missing addresses whenever a plan is adopted | It leaves the founders with no zones, and needs the same special case in the check. |
| **No order goes before the first plan** | Chosen. The log holds it back, and `server replicas` waits. The first option is deleted. |

`members::a_plan_that_comes_before_the_first_leader_has_recorded_any_is_carried_out` failed before the fix: after 30 s the voters were unchanged.
