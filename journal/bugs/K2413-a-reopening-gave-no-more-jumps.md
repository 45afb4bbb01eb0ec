# K2413: a reopening gave no more jumps

**Fixed.** Found by the tester of one server's core, a model.

**How it showed.** After a stream's 1,024th jump, every later start of all replicas held its group again. `status` said that two replicas had had no data.

**Cause.** The limit is there so that positions stay within one loss number, but it counted the jumps of all of them.

**Fix.** It counts those since the last loss, in the fold of both clients, and under the rule `LossesRenewJumps`. The settings still list the earlier ones, since old commits' positions follow from them. That list takes 16,384. `status` names the cause.

**Test.** `a_restart_holds_a_group_that_has_a_stream_with_no_jump_left_and_its_reopening_gives_more`, in `machine`, and one in `numbers.test.ts`.

**Cost.** A client or a server of 0.7.0 cannot read a stream past its 1,024th jump. No fix avoids that, since its list ends there. A stream with 16,384 jumps is held at each start, which takes 44 years of nightly restarts.
