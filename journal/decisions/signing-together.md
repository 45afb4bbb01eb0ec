# One signature for a join, and predecessors: neither enters the format

**Problem.** Two targets seemed to need a change to hashed entries, so they had to be settled with format 3. A join should cost half as much, and one entry for a whole join was the best lead.
And a user's 50 writes through a home should take one round trip, where they take one each, because a home can take a request apart and land its entries in any order (K66).

**Method.** `cargo bench -p guildhall-protocol --bench signing` does each design's signing, hashing and checking with the real types, and nothing else. The authority checks eight requests in a batch.
Figures are the least of 200 tries on a busy AMD EPYC with AVX-512. No design was built into a server.

| | Signatures | Author, µs | Authority, µs | Bytes added to each slot |
|---|---|---|---|---|
| A join of 1 stream: today; one signature | 3; 2 | 20; 15 | 26; 21 | 0; 97 |
| Of 2 streams | 5; 3 | 33; 22 | 39; 28 | 0; 97 |
| Of 3 streams | 7; 4 | 46; 29 | 52; 36 | 0; 97 |
| Of 7 streams | 15; 8 | 98; 55 | 119; 64 | 0; 97 |
| 50 writes, today | 50 | 333 | 269 | 0 |
| Each names its predecessor | 50 | 328 | 269 | 17 |
| One signature over the run | 1 | 39 | 45 | 193 |
| All signatures but the first are sealed to the tenure's key | 50 | 378 | 312 | 0 |

## A join

One entry cannot be committed as it is in several streams, since each must show no other circle, nor how many. So each stream keeps its own leaf, with a path of fixed length to one signed root. The invites' proofs stay:
each invite has its own key, or a link to the group would open its circles.

That leaves 4 signatures of 7, which is 16 µs at the authority here. The profile of 0.4.0, on another processor, gave all checks 183 µs of a join's 1,100 to 1,660, so the gain there is 5 to 7% by arithmetic.
In return a join's slot grows by a third, for good. A first screen in a rush has 50 to 100 of those, so each joiner would read 5 to 10 kB more, and hash three levels for each.

**Not taken.** The wrong guess was that a join's entries are its cost. They already share one request, one batch of checks and one log command. What is left is applying them, which can be done in bulk with today's entries.

## A run of writes

| Design | What is wrong with it |
|---|---|
| The entry names its predecessor's hash | A withheld slot shows that hash, so the successor names the author of a purged message. Replicas also differ in how they index a withheld slot. |
| It names a hash of the predecessor's salt, and the two must be adjacent in a request | No leak, and no state. But an application that repeats one entry after `OutcomeUnknown` no longer has its predecessor. It would be refused where today it lands. |
| One signature over the run | The same, and each message nearly doubles. It is the only one that saves time, which matters for TypeScript. |
| Sealed signatures | A home cannot pass the request on to a later tenure, so a handoff costs that run a round trip. It takes 43 µs more for a run. |

**Chosen: sealed signatures** (`protocol/src/ordered.rs`). A home learns a later entry's signature only from the stream, when the earlier ones have been judged. The entries are today's, so a retry, a handoff's copy and
every reader stay as they are, and only `Submit` changes. If a predecessor is wanted after all, `Annex` takes another field.

| Tried on paper while building it | Why not |
|---|---|
| Mask each signature with a key stream | A home flips a bit of the second, the third lands, and it then sends the original. All must open together or not at all. |
| Encrypt the later entries whole | A home could no longer count them against its user's shares, and the authority would admit a request before it knew its size. |
| Have a later tenure refuse the request | Every home would need a rule for that answer. It takes the first entry instead, whose verdict also brings the chain. |

The signatures travel in the parcel that handoffs already had. Both clients lost their rule of one entry at a time, and their question of whether a route is relayed.

**Gain, by itself.** Fifty writes through a home, 80 ms away in simulated time, took 5.65 s. They now pass the 160 ms bound that direct ones have. In TypeScript, on real processes, 50 requests became one. Across a handoff it is two.
