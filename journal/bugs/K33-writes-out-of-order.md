# K33: writes landed out of order, or twice

## The page

**Found by** the tester of the page, a model.

- After an outage of over two minutes, a new message landed before those that had failed. Their entries had passed their deadline, and were refused while the new one was taken.
- A message that was saved with no receipt, and purged before the tail brought it, stayed in the outbox. "Send again" posted it a second time. The page knew its own messages by their signatures, and a withheld slot has none.

**Fix.** A stream's messages go one at a time, each once the last one's fate is known. The page knows its own commit by the header's author hash, which covers the entry's salt and outlasts a purge.
After `DeadlinePassed` the entry can never land, so the page takes a snapshot, waits until the timeline has reached its head, and signs anew only if the message has not shown. If the user
was out of the stream meanwhile it cannot tell, says so, and sends nothing by itself.

**Option not taken.** Keep the messages side by side, and sign anew those whose deadline is near. A deadline can pass on the way, and the later message then still overtakes.

**Cost.** A round trip for each message, where several used to share one.

**Tests.** `web/test/deadlines.test.ts`. Both failed with the page of `2f16cb8`.

## The Rust library

**Found by** the tester of the clients, a model. `join!(retract(..), leave(..))` committed the leave first, so the retraction was refused and the message stayed. `retract`, `pass_ownership` and `invite`
each made a request before they took a place in the stream's order, and `invite` took none at all.

**Fix.** They take their place when first polled, and make their request inside it. TypeScript has only `write`.

**Cost.** Later writes to that stream wait for that request. An invite to several streams is one request for each, side by side.

**Tests.** The three `*_keeps_its_place` in `order.rs`, all seen to fail without the fix. **Script:** the tester's `clients/16`.
