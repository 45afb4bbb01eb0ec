# K1220: a standby could stop its group

**Fixed** before any release had it. Found on real processes by the tester of the record, a model.

With members at only the group's server and its standby, the group stopped when the standby died. [The lease](../decisions/the-start-rule-and-the-lease.md) counted the standby's own home as the witness that turns it on, although a standby is promised to be unable to delay a group.
Now that takes a third server. After a stop of all replicas that home is still waited for, like any.

**Cost.** Such a group has no lease, so its old server goes on if it is only cut off when the operator rescues it with `--anyway`. That is part of what stays open of K723.

The test is `a_dead_standby_that_was_the_only_other_home_stops_nothing` in `one_history/leases.rs`. It was not run without the fix.
