# K2144: an outbox's first message after a loss is called unknown

**Fixed,** in both libraries. Found by a tester, a model.

A device that had not heard of a loss signed for the old epoch, and was refused. The outbox then took the message for one that had left before the loss, and may have landed and been purged. So it failed, and was listed as lost.

A message that meets that refusal in the very call with which it first left is now signed anew, as a plain write is. To bring purged text back, its landing, its purge and the whole loss would have to fall within that call.
To take a snapshot before each first signing would cost every occasional message a round trip.

**Tests.** `an_outboxs_first_message_after_a_loss_that_it_has_not_heard_of_lands`, and its like in `losses.test.ts`. Both were seen to fail.
