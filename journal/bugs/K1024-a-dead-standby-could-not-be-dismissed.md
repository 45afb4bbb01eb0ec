# K1024: a dead standby could not be dismissed

**Fixed.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

Once the lease was over, `standby dismiss` exited 3, since it took a snapshot first. It now takes none. `standby name` still does, so the dismissal comes first.

`one_history/leases.rs` tests the library's call. `a_dead_standby_can_be_dismissed_once_the_lease_is_over` in `cli/standbys.rs` tests the command. It was written after the fix, and not run without it.
