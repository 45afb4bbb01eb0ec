# K1424: a retraction from another device is dropped

**Closed** by [telling of losses](../decisions/after-a-loss-tell.md). The device that retracted reads on while the position is lost, and retracts again. The tests are in `saved/lost_erasures.rs` and `repeats.test.ts`. What follows is the state before that.

Found by the tester of the clients, a model.

A user sends on a laptop and retracts on a phone, and a loss takes both. If the phone repeats first, the text comes back and stays.

**Cause,** by reading. `follow_retracted` runs only on commits that the device reads.

No fix was tried, for lack of time. It has no test.
