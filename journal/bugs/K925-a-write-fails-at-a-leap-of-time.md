# K925: a write failed when the server's time caught up

Found by the author of K67's fix, a model. After an outage of over 10 minutes with no witness, the server keeps its old time for two minutes. A client that heard that time then signed a deadline which had passed, and got "outcome unknown" once.
Release 0.5.0 did so only when an operator confirmed a time.

**Cause.** `DeadlinePassed` is not final, since an earlier copy may have landed. Only the outbox went on to find out.

| Option | Verdict |
|---|---|
| Let the time catch up slowly | Clients bear twice the pace, so a week would take a week |
| Ask the time before each write while it differs from the device's | It leaves a round trip open |
| Sign again if only one copy was sent | A home may have sent two |
| **Read the stream back past the signing, and sign again if it is not there** | Built, in both libraries, once for each write |

Later writes wait behind a late one, or they would overtake it. One that did land, or whose author has joined since signing it, still ends as unknown.

**Tests.** `writes_land_once_and_in_order_while_the_time_catches_up_with_an_outage` in `whole/leaps.rs` replaces the expected failure. TypeScript's is in `patience.test.ts`.
