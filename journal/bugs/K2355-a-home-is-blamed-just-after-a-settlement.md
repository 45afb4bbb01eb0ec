# K2355: a home is blamed just after a settlement

**Open.** Found by the simulation, in one of 150 seeds with the focus `Partitions`. No call failed with it: the client only listed an incident against an honest server.

A standby had rescued a group, which made tenure 1 of its branch. The owner then settled for the old server's branch, whose loss made another tenure 1. A member's home was that standby. 23 ms after it stood down, the member's client said that it had sent a statement which the authority had not signed.

By reading, a statement names its tenure only by number, and `Verifier::answer` checks it with the key of the client's own branch. So an answer from the other branch, to a request that was under way, looks forged. That was not confirmed by a trace, and no test stages it.

## After a restore

A tester of the operator's tools, a model, met it on real processes. A server with a front was restored from before a renewal, and reopened with `--risk-fork`. The owner, who called only the front, exited 5 in 2 of 4 runs. Later calls say that the chain is out of date, which is true.

**Tried, and not kept.** After a bad signature the client asked the source and the authority for their chains, and took a rival branch for a redirect. It still blamed the server in 1 of 3 runs. By reading, the front still had the renewal's chain and was the only address that the client knew, so nobody showed the rival.
A request through a home names its tenure only by number, so the fix probably belongs in the trunk, which should name the record.

Four stagings on simulated time, with no home, the group's own server, another home and a front, did not show it. So it still has no test.
