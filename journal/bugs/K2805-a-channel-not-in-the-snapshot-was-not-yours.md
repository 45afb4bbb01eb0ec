# K2805: a channel that was not in the snapshot was "not yours"

**Fixed.** A tester, which was a model, found it (`page7`, 7 and 8). One that was first opened in an outage, or lost, or made again, kept the last stream's title and refused messages.

**Cause.** The title and the composer needed the stream's state. Nothing asked for a new snapshot when a followed channel came back.

**Fix.** Both go by the list of channels, and the message waits in the outbox. The page reconnects if a followed channel is listed and not in its session.

**Tests.** `channels.test.ts` and `lost-channels.test.ts`.
