# K1426: a lost unban is dropped

**Closed** by [telling of losses](../decisions/after-a-loss-tell.md). A refused repeat stays listed. The test is in `saved/lost_erasures.rs`. What follows is the state before that.

Found by the tester of the clients, a model.

A loss takes a moderator's ban and the owner's unban. If the owner once banned that user and repeats first, the unban is dropped, and the repeated ban stays. This breaks D3.

**Cause,** by reading. `isNeedless` counts an earlier kick that was not lost.

No fix was tried, for lack of time. It has no test.
