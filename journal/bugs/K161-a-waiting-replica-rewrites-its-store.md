# K161: beside 0.2.0 or 0.1.0, a replica that is not let in rewrites its store

**Fixed.** Found by the tester of the operator's procedures, a model, on real processes, with a control that passed.

**How it showed.** One replica was restarted onto 0.4.0. `status` never said `DIFFERS`, and after 20 s the old program refused the store.

**Cause.** The server refused a call of another wire version before the log saw it. So the log took its peers for dead, and a replica that only waits for the dead may rewrite its files.

**Fix.** The log is told of the refused message. Every release has the sender's number in the same place.
That was not enough for 0.1.0, as the tester's script showed: opening a log rewrote an index of format 1 at once. That now waits for the first change.

**Test.** `a_replica_of_another_wire_version_is_a_stranger_to_the_log`.

**Cost.** None.
