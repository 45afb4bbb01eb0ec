# K978: a lost removal that was refused once waits for its author

**Fixed.** Found by the reviewer of the clients, a model. A loss takes a promotion and the new moderator's ban. He writes before the owner has repeated the promotion, and again after. The ban is not repeated.

**Cause.** A removal was taken up once for each loss. After a refusal only `lost --repeat` tried it again.

**Options.** Trying at every write would cost a search and a refusal each time, for good. Waiting for a snapshot to show another role fails a client that only writes.

**Fix.** While such a removal stands, each request of writes first reads the user's own row, and that of a kick's target. The removal is taken up again if those allow it. That also covers a kick that was repeated before its user's lost join.

**Cost.** One more round trip for each such stream and request, until the removal lands, is dismissed or makes way. A moderator who is still refused pays the search too. A revocation of another's lost invite is not covered.

**Tests.** `a_ban_that_was_refused_once_…`, `a_kick_that_found_nobody_…` and their twins in `repeats.test.ts`, all seen to fail.
