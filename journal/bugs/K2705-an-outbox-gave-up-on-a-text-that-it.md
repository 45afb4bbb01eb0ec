# K2705: an outbox gave up on a text that it never sent

**Fixed.** A tester, which was a model, found it (`clients7/01`, `02`). After an outage or a long wait for a quota, an item for a `since_join` channel failed as unknown.

**Cause.** The search for it must cover all after the head at its signing, and demanded the head too, which lies below the floor in a quiet channel. For an unfollowed channel no head was known at all.

**Fix.** The search needs only what follows the head, and a channel's head is read before the first signing. That is one more request for the first item in an unfollowed channel.

**Test.** `channels/outboxes.rs`. TypeScript is shown only by the cases.
