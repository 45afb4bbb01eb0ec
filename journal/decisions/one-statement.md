# One signed statement, and tails that always start at the snapshot

**Problem.** Snapshots, pages, receipts, refusals and tail heads all need a signature by the tenure
key. Five formats would be five verifiers in every client, and five ways to build fork evidence.

**Chosen.** One `Statement`: group, tenure, time, the digest of the request, heads and verdicts.
- The request's digest covers the asker and the nonce, so neither is a field.
- A page is a snapshot of one stream. It costs one more signature each side, and in return it has a
  proven floor (a definite end), and a head late enough to prove any purge that it names.
- A receipt is the commit's own header under the statement, not a proof under the batch's head.
  The proof is then empty, and someone who replays an entry learns nothing of later commits.
  One signature covers up to 256 entries.

**Tails.** We considered continuing a tail from the reader's stored cursor. That puts disk reads of
any depth on the live lane, and puts purge proofs in tail frames. So a tail always starts at its
snapshot's head. A resume gets the start of its gap as the snapshot's page, and pages the rest in the
history lane. The client library hides the seam.

**A changed set of streams.** Sending a new snapshot on the same response needs a fresh nonce and a
request that has not expired, and a home has neither. The tail ends with `Renew` instead, and the
client resumes on the same connection. The price is one round trip, when someone adds you to a circle.

**The count of messages includes purges.** Otherwise a relay could hide a purge from a light tail by
skipping it as if it were a join.

**Refusals are remembered.** At first they were not, to keep them out of replicated state, on the
guess that a second copy would hardly ever meet a different state. The lab saw it twice in eight
seeds: a kick of someone who was still joining was refused, and its hedged copy then landed. Now a
tenure remembers what its log refused until the deadline. Two cases remain, and are documented: a
dishonest relay can carry a refused entry to the next tenure, and what a non-member sends is refused
before the log, so a copy can land if they join meanwhile. The first would need the list in every handoff.
