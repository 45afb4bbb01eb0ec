# K2458: the named witness confirms no time

**Fixed.** Found by a tester of the operator's tools, a model. After a stop of two hours the time stayed unconfirmed, although the named witness had kept running. Invites and handoffs failed until the operator confirmed it.

**Cause.** Only a vouch brought another server's time, and the named witness is asked for none unless it is a home.

**Fix.** While its time is in doubt, each replica sends that witness an empty round of leases every 3 s. The reply has had the time since 0.7.0, so nothing is new on the wire. The test is `the_named_witness_confirms_the_time_after_an_outage_although_it_is_nobodys_home`.
