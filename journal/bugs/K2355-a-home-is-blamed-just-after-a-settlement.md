# K2355: a home is blamed just after a settlement

**Open.** Found by the simulation, in one of 150 seeds with the focus `Partitions`. No call failed with it: the client only listed an incident against an honest server.

A standby had rescued a group, which made tenure 1 of its branch. The owner then settled for the old server's branch, whose loss made another tenure 1. A member's home was that standby. 23 ms after it stood down, the member's client said that it had sent a statement which the authority had not signed.

By reading, a statement names its tenure only by number, and `Verifier::answer` checks it with the key of the client's own branch. So an answer from the other branch, to a request that was under way, looks forged. That was not confirmed by a trace, and no test stages it.
