# K162: a held group that was renewed after the backup is called unreachable

**Fixed.** Found by the tester of the operator's procedures, a model, on real processes, with a control that passed.

**How it showed.** Backup, `handoff --renew`, restore. Members were told to try again later.

**Cause.** They ask for tenure 1, and the server holds tenure 0. It answered as to a caller on a rival branch.

**Fix.** If the last tenure that the server knows of is halted there, a request for a later one gets `Stopped`. That is said only after a quorum was heard, or a lagging replica could say it of a group that has just come back.

**Test.** `a_held_group_is_called_stopped_although_it_was_renewed_after_the_backup`.

**Cost.** None. A group of which the backup holds nothing is still unknown to the server.
