# K1062: a leave overtakes the outbox

**Fixed.** Found by the tester of the page, a model, on real processes. In a short outage a member retracted a message and left. The leave landed first, so the text stayed for good.

**Cause.** A leave is a plain write, and those keep no order with the outbox. Both libraries had it: a bot that left a circle as the guide advises lost what it had just added there.

**Options.** The outbox cannot hold a leave, which must not land hours later. A wait in the page would leave the bots out.

**Fix.** A leave waits for the earlier items of its stream, or of the whole group. If they have not ended within the time limit, it fails unsent. It does not wait for messages that a quota or a full server holds, since leaving is never held back.

**Cost.** A leave can take twice the time limit.

**Tests.** `a_leave_overtakes_nothing_in_the_outbox`, and the page's `later-copies.test.ts`. Both were seen to fail.
