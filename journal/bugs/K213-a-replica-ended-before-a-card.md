# K213: a replica ended between a join's answer and its home's card

**Outcome: closed by [cards in the stream](../decisions/cards-in-the-stream.md), and its expected failures pass.** The rest is as it was written before that.

**Fixed, but for one case.** Found by the tester of the record, a model, on real processes.

**How it showed.** A replica was killed while members joined, each the first from their home. After a retirement 2 to 4 of 180 could not find their group.

**Cause.** The card was proposed after the answer, and only a further request through that home would have proposed it again.

**Fix.** The request that brings a home's first card is answered once that is committed. If the replica ends first, the request comes again.
The wait ends after 500 ms, well before a client would go around its home, and [the tries go on](K214-a-cut-link-lost-cards.md). So a replica that is stuck for longer and then ends can still lose a card.
That is open, and `a_card_is_kept_although_an_authority_with_very_slow_disks_ends_as_it_answers` is its expected failure.

| Option | Why not |
|---|---|
| Commit the card with the join | It needs another command in the log, and only the trunk's replica has the card. |
| Say `Unavailable` until it is kept | A server with no room for cards would answer no request from that home. |

**Test.** `a_card_is_kept_although_the_authority_ends_as_it_answers_the_join` in `crates/server/tests/server/telling_homes.rs` failed before. The tester's script strands 0 of 180.

**Cost.** The first join from each home to each group takes one more commit.
