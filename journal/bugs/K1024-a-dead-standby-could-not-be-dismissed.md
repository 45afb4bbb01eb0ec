# K1024: a dead standby could not be dismissed

**Fixed.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

Once the lease was over, `standby dismiss` exited 3, since it took a snapshot first. It now takes none. `standby name` still does, so the dismissal comes first.

`one_history/leases.rs` tests the library's call. Only the tester's script shows the command.
