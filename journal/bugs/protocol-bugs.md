# Bugs in the first version of the protocol crate

All were found by reading the code while writing `docs/protocol.md`, which has to say what happens
to every input. Each has a test that fails on the first version (`ca4283b`). No format changed.

| Bug | Who could use it | Mend |
|---|---|---|
| A tail took "this frame ends at a seal" from the *settings*, which a skip supplies. After the reader had passed the seal, the old key could sign a skip to any state whose settings named that position as the seal. This broke "one history". | a former authority | The signer must be no older than the last header's tenure. |
| Readers ignored deadlines, so a member's old entry, even a retracted message, verified when committed again. | the authority | Each delivered entry must pass the fold's form check at its slot's time: `Lie::Entry`. |
| A circle's creation is signed for no stream, and verified in any circle, at any position. | the authority | It must be at position 0 of the circle that it names. |
| A floor raised under full history verified. | the authority | If the member joined during the present run of `Full`, the floor is that run's start. |
| A skip could lower the time or the count of messages. | the authority | Both are checked. |
| One-byte items decode to large ones: a verdict to 224 bytes, a proof token to 120. An unsigned `Witness` of 1 MiB took 229 MiB and 168 ms to decode (test build). A frame may be 48 times that size. | anyone | Lists have limits that are checked before any item is decoded. The same request is now refused in 35 µs. |
| Invented `Set` slots grew a follower's settings past their limit before the head was checked, with a copy for each slot. | a relay | The limit is checked at each slot. |
| Whether a slot counted as purged depended on how a binary search treats unsorted ranges or purge spans, so two clients could disagree. | | Ranges must be orderly. Spans are sorted by the reader. |
| A link followed by words ("… see you there"), or wrapped in a quoted reply, was "damaged". | | The body says where it ends, and all but base64url digits are dropped. |
| An `Open` could want one stream many times. A hint could have no host, or a comma that its text form splits at. | anyone | Refused. |

## Wrong guesses

- A join with a profile gave `Misplaced` before its invite was looked at, which seemed to reveal a
  hidden circle. The test for that passed on the first version: the fold of an absent stream gives
  the same refusal. It would leak only in a server that answers for absent circles without running
  the fold. The check now comes last, so such a server is safe too.
- The test that flips each byte first required an equal result. A relay can lower a listing's
  `through` and so end the page early. The rows are still all the true ones up to there, and the
  next page starts there, so this is harmless. The test now checks exactly that.

## Options for the decoding limit

Counting allocations in a wrapping deserializer would bound every type at once, but a second client
could not state the same rule. Boxing the large variants would shrink the factor and keep the
problem. Limits on counts go in the specification, so they won. By calculation, the worst frame left
is a snapshot of 2,048 proofs of 513 tokens: about 2 MB that decode to 126 MB in a client. A lower
limit on a proof's depth would let someone who grinds keys make an honest proof undecodable.

## How far the tests reach

- There are 167 lying and 37 honest exchanges. Each of the crate's 62 `ensure` and `require` calls
  was switched off in turn, and the tests noticed 61. The other, an entry's version in the fold,
  now has a test.
- A throwaway decoder that read its grammar from `docs/protocol.md` gave the stated value for all 82
  valid encodings in the vectors.
- Fuzzing came after the mends and found nothing. It had overflow checks and no sanitizer, and its
  inputs were at most 16 KiB, too small to show the memory bug above. No process passed 37 MB.

| Target | Inputs | Core-seconds |
|---|---|---|
| `answer` | 15.9 million | 542 |
| `request` | 12.3 million | 136 |
| `link` | 3.6 million | 136 |
| `history` | 2.6 million | 181 |
| `evidence` | 2.0 million | 91 |

## Left as it is

A reader has no roster, so a `Purge` signed by any key justifies a withheld slot, and a floor raised
under `since_join` looks like a rejoin. Only a replay shows either. Sending the purger's proven row
with each purge would close the first, at the price of keeping old rosters. An entry can also be
committed twice within its deadline, which a reader of one page cannot see.
