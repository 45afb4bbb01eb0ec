# K1424: a retraction from another device is dropped

**Open.** Found by the tester of the clients, a model.

A user sends on a laptop and retracts on a phone, and a loss takes both. If the phone repeats first, the text comes back and stays.

**Cause,** by reading. `follow_retracted` runs only on commits that the device reads.

No fix was tried, for lack of time. It has no test.
