# K64: A true head was pushed out, and some forks left no evidence

**Later: no head is forgotten any more.** See [the last section](#the-limit-is-closed).

**Outcome: evidence is no longer pushed out.** A statement signs a Merkle root of its heads, and a hidden head keeps an excerpt: itself and a path, 570 bytes at most. The room for statements is gone. An excerpt is a `Statement` that ends in one more verdict, so evidence and saved state keep their encodings, and those of earlier releases check by their old hash. A statement of one head is hashed as before, so tails pay nothing. Forgetting a head after 4,096 more circles is a [stated limit](../../docs/promises.md#stated-limits). The rest is as it was written before that.

**Fixed in both libraries, as far as a bounded state allows.** Found by a model that read the journal and the manual.

## A true head was pushed out

A member had a head in a circle. The authority showed their removal, then 5,000 circles which it took back, and then another message at that head's
position. The client accepted it, because it kept only the newest 4,096 hidden heads, whoever had caused them.

Now nothing that the authority does alone makes a client forget a head.

| The authority signs | What happens |
|---|---|
| Circles that the user never entered | Up to 2,048 streams are kept on its word. Beyond that the commit that admitted the user is read first, and must be the user's own entry. Else the snapshot is a lie, and no head of that circle is kept. |
| Circles that a puppet `Add`ed the user to | Release 0.1.0 allowed that, so it is no lie. Beyond the 2,048 such a head is neither stored nor kept once it is hidden. |
| Any number of heads of one stream | Streams are counted, not heads. Past 12,288 heads, the fullest streams' are replaced by one that no commit matches, so those positions are refused from then on. A true floor never comes down. |
| Anything | A receipt makes way only for the same client's later receipts. |

**Not taken.** Refusing a snapshot once the store is full stops an honest member after some years. A Bloom filter of forgotten circles has to refuse an honest return, and a
new circle by chance. Refusing a circle whose admission is older than a snapshot that lacked it rests on times that the authority chooses, and an honest clock that is set
back would raise the alarm. Proving every admission in every snapshot costs 250 reads in each command, unless the state's format changes.

**What no bounded state can do.** A member's own key enters and leaves N circles, and the authority later shows one of them again. In one world it shows the same past, and in
the other another. The client tells them apart only by something that it kept of that circle's head, which it cannot do for every N in a state of fixed size. Refusing both stops the
honest return. So a head still goes once 4,096 streams were left after it, of which the user has signed for 2,048 at least. Three processes that run at once and then merge their
states can each bring in 2,048 on the authority's word. The expected failure is `a_head_is_kept_however_many_circles_are_left_after_its_own`.

## A longer history left no evidence

`Evidence` needed two signed heads of one position. The new `OtherPast` has the two statements, and a proof that the second's tree has another id in the place of the first's head. It holds
no text. The proof is taken from the answer that failed, since a restored server stops once it is shown its lost head. If the proof of descent was left out, a page at that position is
read. With one signer the error is now `Forked`, where it was `Lied`. With two, the error still names the one that lied, and the evidence comes beside it.

TypeScript kept statements only for its last 4,096 heads, and saved none. It now keeps and saves them with the heads, in version 4 of its saved state.

**What leaves none.**

- An authority that spoils or refuses every proof about that position. Whatever the member could show of it, they could have made from an honest answer by spoiling it themselves.
- A shorter history. Both heads may be of one history, and only the member knows which answer came first.
- A hidden head whose statement has made way: those of 4,096 heads are kept, and an authority can fill that room. It still binds. Keeping every statement takes the square of the circles that were left,
  and a statement cannot be cut down without a new wire version. The expected failure is `large_snapshots_do_not_push_the_evidence_for_a_hidden_head_out`.

## Tests

In `crates/server/tests/server/held_heads.rs` and `held-heads.test.ts`, in `receipts/limits.rs`, and eight exhibits in `vectors/evidence.json`. The two expected failures failed before the fix. The other stories, and TypeScript's tests, were seen to
fail with the rule that they test taken out. The two in `receipts/limits.rs` were not run that way. Nine older tests expected a lie with no evidence, and now demand evidence with the right signers. Three of TypeScript's measured its saved state, and now leave the statements out of that.

**Cost.** One read for each new circle that another device entered, once a client holds heads of 2,048 streams. TypeScript's saved state grows by the statements: 72 bytes for each stream, and about 1 MB at most.

## An attempt to refute the limit

By a model that did not write the argument.
**It stands, and its test is kept.** A filter of forgotten circles would keep their ids in fixed room, but not their heads, so the client could only refuse a return, honest or not.

## The limit is closed

The argument held only for a state of fixed size, which nothing requires. Beyond 2,048 streams, each further one takes the user's own signature, and so does each receipt. Both libraries now keep them all.
An authority can still sign any number of heads of one stream, so those are barred as before, past 12,288 or three for each stream.

**Cost.** Saved state grows with each circle that its user has ever left, by a head and an excerpt, which took 613 bytes for one of 1,000 circles, and by any receipts there that were never checked.

**Tests.** `no_head_is_forgotten_or_barred_however_many_circles_are_left`, and its twin in `held-heads.test.ts`, which was seen to fail first. They replace three that demanded the forgetting. A fourth demanded that the state stop growing, and now bounds it by 650 bytes for each circle.
