# K1770: a standby of 0.6.0 leaves its upgraded server without a lease

**Open.** Found by a tester, a model, on real processes. Only the group's server is upgraded, and then cut off. The standby rescues by 0.6.0's rules after 12 s, and the old server still gives a receipt, which is lost. With all at 0.6.0 it stops.

**Cause.** A server needs no lease until its standby has stored a witness, and one that speaks another wire version never does.

**Until it is fixed,** upgrade both together, and stop the old server before a rescue in between.

**Expected failure.** `a_server_whose_standby_speaks_another_version_stops_when_it_is_cut_off`. It shows the missing lease. The rescue itself needs the old program.
