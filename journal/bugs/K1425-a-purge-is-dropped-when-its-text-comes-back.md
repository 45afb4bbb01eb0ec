# K1425: a purge is dropped when its text comes back

**Open.** Found by the tester of the clients, a model.

A repeated message is purged. A later backup brings back its first position, and the purge is called needless.

**Cause,** by reading. A purge keeps only positions.

No fix was tried, for lack of time. It has no test.
