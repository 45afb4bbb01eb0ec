# K371: a session of heads that is removed gives up the messages that it skipped

**Closed.** A removal moves a cursor as any other commit does, and a stream that was left keeps both of its positions.
`cursors.rs` and `cursors.test.ts` test both light modes under both policies, and the simulation now holds each reader to its past across a removal.

A model reproduced it while it built [light tails](../decisions/light-tails.md). A `Heads` session is removed from a stream, and its user later returns. A resume did not deliver the messages that the
session had passed over, though `history` had those above the new floor. A `Messages` session lost the joins and settings that it had skipped in the same way.

**What is right.** A removal ends all reads, so nothing can be fetched then. A return gets a new floor. Under `SinceJoin` that lies past all that was skipped, and nothing is owed. Under `Full` it is all readable again,
and the protocol says that a stream which has been read skips nothing readable.

| Option | Verdict |
|---|---|
| Deliver the removal in `commits`, and leave the cursor behind it | Tried first, and taken back: the removal then came twice. |
| A third position in each cursor, for a removal that was delivered early | Not built. A reader of heads can be removed many times, so it is a set with no bound. |
| Tell of it in `notices`, as of a change of settings that follows a skip | Chosen. It deletes a special case. `StreamRemoved` comes as before. |
