# K1065: "Send again" stops at the first refusal

**Fixed.** Found by the tester of the page, a model, on real processes. A lost acceptance whose offer was lost too was refused each time, and the lost leave behind it was never sent.

**Cause.** Any error ended the loop.

**Fix.** It shows a refusal and goes on. An outage still ends it, so that the rest keep their order.

**Test.** The page's `later-copies.test.ts`, seen to fail.
