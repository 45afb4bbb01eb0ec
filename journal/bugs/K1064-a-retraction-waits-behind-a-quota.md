# K1064: a retraction waits behind messages that have no room

**Fixed.** Found by the tester of the page, a model, on real processes. A newcomer over her quota retracted a password, which stayed for over a minute.

**Cause.** The outbox has one queue for each stream. A full server held removals in the same way.

**Fix.** After a round that met a quota or a full server, both libraries send the removals that have only messages ahead of them. Letting them always pass would break the order with no need, and passing an unban or an offer would change the outcome.

**Tests.** `a_retraction_and_a_leave_pass_messages_that_wait_for_room`, and its twin in `repeats.test.ts`. Only the twin was seen to fail.
