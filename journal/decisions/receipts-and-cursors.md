# What a client's saved state must remember

## Receipts

**Problem.** A client kept one receipt a stream, and dropped it once it saw any later head. If all three
replicas were restored and others wrote past that position, a resume showed another commit there and
succeeded. The TypeScript client saved no receipt at all. A later receipt also replaced an earlier one,
although nothing proves that it descends from it.

| Option (by reasoning; only the last was built) | Why not |
|---|---|
| Use the receipt as the request's `known` position | The proven head then goes unchecked, and there may be many receipts. |
| Several `known` positions in a request | The cheapest in round trips, but it changes the wire, both verifiers and the relay's cache. It can replace the reads below later, with the same saved state. |
| A proof of descent in each receipt | A submission has no authenticated reader, and every write would pay. |
| Keep each receipt until a verified commit at its position matches | Chosen |

A tail or a gap usually brings that commit for nothing. Otherwise the next snapshot or read fetches it.
A receipt that names the one before as `previous` replaces it, so a lone writer keeps one. With 32 in a
stream, a write first reads the oldest. In the test, 200 writes with no tail, each after someone else's,
cost 6 reads. Receipts more than a page apart cost one read each.

The price: such a write waits for the history lane. A listing's head still has no proof of descent, so it
is only held to be no earlier than the receipts.

## Cursors

**Problem.** A light tail moved the one cursor past what it skipped, so a later full session never
delivered it.

Stopping that cursor at the first skip would repeat messages in every later light session. Storing the
skipped ranges is exact, and has no bound. We keep two positions: the first commit not delivered, and the
first message. A full session starts at the former and leaves out messages before the latter. A change of
state between the two can come twice; a message cannot.

Applications serialize the Rust state in any serde format, and a positional one cannot gain a field. So
the second position is a second row of the old map, under the inverted stream id.

## The page's drafts

Switching to the group when the user is removed from a circle is wrong even with a draft for each stream:
the rest of the sentence being typed would land in the group's draft. Only the user's click changes the
stream now.

## Names

One TR39 skeleton is not enough, because case and confusables do not commute: Greek ν is like v, and its
capital like N. Each name has two, with case ignored first and last. That makes `i` and `l` alike, so a
lookalike only ever makes a name ambiguous, and is never chosen.
