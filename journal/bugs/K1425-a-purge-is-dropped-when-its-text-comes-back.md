# K1425: a purge is dropped when its text comes back

**Closed** by [telling of losses](../decisions/after-a-loss-tell.md). A purge keeps the author hashes of what it took. The test is in `saved/lost_erasures.rs`. What follows is the state before that.

Found by the tester of the clients, a model.

A repeated message is purged. A later backup brings back its first position, and the purge is called needless.

**Cause,** by reading. A purge keeps only positions.

No fix was tried, for lack of time. It has no test.
