# K62: A source leaves commits and refusals out of the copy

**Later: a target refuses an entry that was committed twice.** It also demands the group-wide commits that homes have relayed. See [the last section](#what-homes-have-seen).

**Outcome: what remains is a [stated limit](../../docs/promises.md#stated-limits).** Nothing more was built. The last `Leave` of an erased circle would let a liar sign a removal in its place, so it would buy a signature that the members' heads already give. The rest is as it was written before that.

**Partly open.** Found by a model that read the journal and the manual.

## How it showed

The owner has the receipt of a ban. The source goes back to before it, and that same client hands the group on. The target takes the copy,
and the banned member writes there. In the same way an entry that was refused for good is saved by the successor.

## Cause

The target checked that the copy is a valid history, and not that it descends from any head which someone holds.

## Fix

[The owner's mandate](../decisions/the-owners-mandate.md) has the heads and receipts that the client holds of the present tenure. The import stops at each and compares the id, on every replica.
A copy that lacks one is dropped before the promise, so before any write waits, and the owner is told `CopyFailed`. A head vouches for all before it, so this covers every member's commits up to there.

A second reader, the tester of the handoff's fixes, showed that two more parts could be closed.

- **A whole circle.** The mandate carries a fresh `Heads`, and the statements that the client holds for other circles. An honest source keeps a circle for 300 s after it last had a member, and erases none
  during a handoff. So the copy must have each circle that the source signed for in the 240 s before it began. A bare list of circles would have shown an owner whether one that she had left still exists.
  As it is, she can learn that only if the source's time is over a minute ahead of the target's, and only for that long after leaving.
- **A repeated order.** Its heads are added to those that the copy awaits. Those that the import has passed are read from the copy. In a busy group they can be later than a request for the promise that is
  already on its way, so to drop the copy at once would fail honest handoffs. The target answers `Busy` once, which also a source of 0.3.0 follows with a newer pass.

An owner whose group has really lost commits uses `move_despite_loss`, or `handoff --accept-loss`, which send no heads.

## Tests

In `crates/server/tests/server/mandates.rs`:

- `a_target_takes_no_copy_without_a_ban_for_which_the_owner_has_a_receipt`, for the group and a circle, with a history that is cut short and one that goes on otherwise. Seen to fail without the check.
- `heads_anywhere_in_a_long_history_are_found_although_some_are_purged`
- `a_false_head_does_not_show_the_owner_whether_a_circle_exists` and `a_circle_that_was_erased_unknown_to_the_owners_device_stops_no_handoff`
- `a_repeated_order_pins_a_ban_that_was_made_since_the_first` and `a_target_takes_no_copy_without_a_circle_that_the_owner_has_just_seen`, which were expected failures
- `a_repeated_mandate_is_compared_with_what_has_been_copied_already`, `an_order_that_is_repeated_at_any_moment_of_a_busy_groups_handoff_does_no_harm`
  and `an_old_or_forged_statement_does_not_show_the_owner_whether_a_circle_exists`. The first two were seen to fail without the read and without the `Busy`.

On real processes, a busy group of 4 MB crossed 2 Mbit/s while its order was repeated 25 times and one of the target's replicas was killed: from a source of 0.3.0, and from one upgraded from it. Both audits passed.

`an_owner_can_hand_on_a_group_that_has_lost_commits`, in `crates/guildhall/tests/cli/governance.rs`, runs the way out on real processes. No tester's script shows this bug.

## Cost

One more request to the source, beside those for the chain and the homes. Data format 3 has the awaited circles in a tenure's header.

## What remains

The expected failures are in `crates/server/tests/known/dishonest_sources.rs`, and the last in `crates/server/tests/server/false_sources.rs`.

**A commit that the owner has not seen** (`a_target_takes_no_copy_without_a_message_that_only_its_author_has_seen`). A member with no home gets a receipt and goes away. The source drops that commit.
The owner, the homes and the target then see exactly what they would if the member had never written. Only the member can tell, and does when they come back.

That argument does not cover commits which a home has relayed. The homes' heads were not added. A home would have to give heads of hidden circles to whoever shows an order, and the owner can
order a server of their own without the source or the members ever hearing of it. For the group-wide stream alone it is possible, and would add only the commits since the command's own snapshot.
It needs a new call to homes, and was not built.

An order that is repeated after the promise adds nothing. The source may have released the group by then, and a refusal would leave it unserved for good.

**A circle that the owner last saw over four minutes ago** (`a_target_takes_no_copy_without_a_circle_that_the_owner_last_saw_ten_minutes_ago`), and that the source leaves out of the fresh heads too.
In one world she left it from another device just after, and it was emptied and erased. In the other the source dropped it. The ordering client and the target see the same, but only because an honest source keeps nothing of an erased circle.
The age is that which the source has signed, so one that dates its answers back has the same effect. The owner's clock is not trusted to say otherwise.

This could be closed, and is not. If she left there is her signed `Leave`, and if she was put out there is a signed removal. A source that kept that entry could be made to show either it or the circle,
which says nothing of whether the circle still exists. A liar could still sign a removal, but would then have signed for it. It needs new stored state that outlives a circle, and a new part of the copy. Sources of 0.3.0 keep none.

**A refusal** (`a_refusal_holds_although_the_source_keeps_it_from_the_target`). In one world the source refused an entry and hid that. In the other the entry never reached the source, and its author
retries at the target, which must save it. The target sees the same entry, and the owner knows of neither. An entry does not say when it was signed, so to refuse all that may be older than the handoff is to refuse
every write for 300 s. Nor would it help: the source can commit the entry itself before its seal. The signed refusal and the receipt show that it lied.

**An entry that the source has committed twice** (`a_target_takes_no_copy_that_has_an_entry_twice`). The target could tell, so this has no such argument. Two ways were worked out, and neither was built.
The index of retries would show it at little cost, but holds only entries whose deadline has not passed, so a source would only have to wait 300 s. To catch all, the import must decode and index every old message,
which it now skips, and keep five minutes of them in each checkpoint. And a refusal would mend nothing: the owner's heads pin the repeat, so the group would keep it, and stay with the server that lied.

## A second reader's verdicts

By the tester of the handoff's third fixes, a model, from reading. No alternative was built. The text above has been corrected.

| Argument | Verdict |
|---|---|
| A commit that only its author saw | Holds for a member with no home. For relayed commits a fix is possible, and unbuilt. |
| A circle last seen over four minutes ago | Refuted as an impossibility |
| A hidden refusal | Holds, above all because the source can commit the entry itself |
| An entry committed twice | No impossibility is claimed. The reader agrees that a refusal mends nothing. |

## An attempt to refute the limit

By a model that did not write the argument.
**The three rows stand, and each has its test.** The first two are what no design closes: only the author or a circle's members hold what was left out.
The third, an entry that is committed twice, is a price and not an impossibility. A target could tell, and the manual says why it does not refuse.

## The limits again

### An entry that was committed twice: fixed

A copy's index of retries now goes by its streams' own times, and not by the log's. An entry can only land within 300 s of its first commit, so the import finds any repeat there, also of a message that was purged between.

| Option | Verdict |
|---|---|
| Check where the signatures are checked, outside the log | Each request would read five minutes of the stream again. |
| One pass over the copy before the promise | It misses the remainder and a standby's cuts. |
| **The index of retries** | Chosen. All replicas must agree on it, so a start reads a copy's last five minutes from its blocks, and a refill folds them in. |

The old objection was that a refusal leaves the group with the liar for good. So an order that names no head, as `--accept-loss` gives, takes the copy as it is. And a source answers only for its own server's commits, so the next one can hand the group on, and have a standby.

**Cost.** The import decodes and hashes every message, where it passed over those of old blocks. In `benches/copy.rs` with 100,000 members, three alternating runs each, the circles took 0.62 to 0.66 s and take 1.08 to 1.14,
and the group-wide stream took 0.56 to 0.63 s and takes 0.83 to 0.89. That includes the index of grounds, and leaves out the lookups, since that copy has no mandate.
A copy keeps up to five minutes of each stream's entries in memory, however old, until it serves.

**Test.** `a_target_takes_no_copy_that_has_an_entry_twice`, seen to fail first. It replaces the test that demanded the opposite.

### A refusal, or a commit that only its author has seen: impossible

The arguments above stand, with their second reader's verdict. The target and the owner get the same bytes as if the entry had never been sent.

### The owner's own circle, after four minutes: open

**Open. The design was worked through, and not built.** The source would show the owner, for each circle of which she holds a head, her `Leave` or a moderator's `Kick` with its warrant. [The grounds of a succession](../decisions/grounds-of-a-succession.md) now give that for a circle that exists. What is in the way:

- For an erased circle those entries must be kept, with its creation and its moderators' keys, and handed on with the group, since her heads outlast tenures. The promise of erasure allows nothing to stay.
- Any member may become the owner, so that holds for every member of every circle, or else her earlier heads must be exempt, which the client cannot date.
- Circles that 0.5.0 has erased have no such entries. Either honest handoffs fail after the upgrade, or a liar says the same, until saved state tells old heads from new.

To refuse the order whenever such a circle is missing needs no state, but stops every owner who has left one from another device, and her only way on would drop all her other heads too.
The expected failure is `a_target_takes_no_copy_without_a_circle_that_the_owner_last_saw_ten_minutes_ago`.

### Commits that a home has relayed: open

For lack of time. The target would ask the mandate's homes for their signed head of the group-wide stream. For circles it cannot, without showing them to whoever has an order. The expected failure is `a_target_takes_no_copy_without_a_message_that_a_home_has_relayed`.

### A home's card: open

For lack of time. A source can commit a member's `SetHome` and no `Home`, so the target cannot tell that home. To demand a contact for each home is a few lines, and would only make the liar commit a false address:
a member who joins direct brings an unsigned hint. The member's entry must sign the address, which is a new format. The expected failure is `a_target_takes_no_copy_without_the_address_of_a_members_home`.

## What homes have seen

### Commits that a home has relayed: fixed for the group-wide stream

Before its promise, the target asks each replica of the homes for the furthest group-wide head that it has passed to a tail. One that the source has signed is demanded like the owner's. `--accept-loss` asks nobody.

| Option | Verdict |
|---|---|
| The owner's client asks, with the order | The homes could time the copy, and a browser cannot call them. |
| Ask only the mandate's homes | Built first, and the test still failed. The source names those. |
| **Also ask the homes that the copy has** | Taken: the four largest, and any in the last request, up to 32 addresses |
| Show the very newest head | Built. In a busy group it is always ahead of the request, so a handoff amid joins asked for its promise three times. A home now shows one that is 2 to 3 s old. |
| Ask at each request for the promise | On a slow link the home is always ahead. So each replica asks once. |
| Refuse the second request that is behind | It may be the first one, sent again. It gets `Busy` until the source has repeated its offer. |

**Cost.** If the request for the promise takes over 2 s, a busy group needs more passes, while writes go on. One silent replica of a home adds 2 s there.
A server that holds the owner's order can learn the group-wide stream's size from a home until the chain's next record, also after a failed handoff.

A home knows a head only while it has a tail of the group, and for 30 s more. Otherwise only the author knows, as above. The last 3 s before the question stay the source's word, as does all that it commits after the promise.

**Tests.** `a_target_takes_no_copy_without_a_message_that_a_home_has_relayed`, which was the expected failure, and `a_home_that_is_ahead_of_each_request_for_the_promise_stops_no_handoff`.

### The owner's own circle, after four minutes: no fix beside the promise of erasure

The two worlds are both tests. In `a_circle_that_was_erased_unknown_to_the_owners_device_stops_no_handoff` she has left from another device, which may be gone. In the expected failure the source has dropped the circle.
Erasure takes an empty circle's joins and leaves with it, so an honest source has no member's signature left to show, only its own word, which the liar gives too. The ordering client and the target get the same bytes.
The second reader's design keeps the `Leave`, and so keeps who was in an erased circle. It could also never cover a circle that a release has erased already.

### A home's card: open, after an attempt

A demand that each home has a contact was built, and not kept. It passes the old expected failure. The liar then commits a `Home` with an address that it has made up, and the target promises as before.
An honest source commits the same bytes for a member who joins direct and names that address. The expected failure is now that story.

To sign the address into the member's entry does not close it either: any member may name the same home, and four of their addresses displace the true one. It would take the home's signed card in every join,
so that nobody whose home is down could join, and stored histories have none. The same lie keeps a home from being asked for its head.

## A second reading of that

By the tester of the handoff's fourth fixes, a model, from reading. Nothing was built.

**The owner's own circle: refuted as an impossibility.** The client and the target get the same bytes, but the owner knows whether she has left.
`handoff` could name each circle that her device holds and the source no longer shows, and go on only at her word, as it does for a lost head. Nothing of an erased circle is kept, and old erasures are covered.
It costs a question to an owner who left on another device, a choice in both libraries, and the test that such a circle stops no handoff.

The argument holds for a circle that she was put out of unknown to her. It also holds that the authority may remove anyone from a circle, though its members see that.

## The owner is asked

**The owner's own circle: fixed,** by the second reader's design. Both libraries order no handoff while the present tenure has shown the device a circle that its heads now lack, unless that device has the receipt of her leave. `handoff` names each, and goes on `--without` it.
The expected failure is now a plain test.

**Cost.** An owner who left a circle on another device, or was put out of one, is asked once in that tenure. A program must answer `CirclesMissing`.

## Counting only a signed card

**Not built, and open.** Calls to a home are pinned to its key, so a false address only keeps the target from reaching it. The target's `status` names such a home, and the home sends its card once any of its users brings it the new chain.

| Who would hold the source to a card | Why it was not built |
|---|---|
| The target refuses a copy with a home that has none | Any member can name a home that does not exist, and would stop every handoff. |
| The authority refuses a join that brings none | A program has only its home's key and addresses. While that home is down it could not join, which it can today. |
| The member's entry says that it came with a card | It works for clients that store their home's card, which none does. It needs a field in the entry, a card in each direct join, and an answer that gives the card out. |

No design covers a home that has moved since. The source commits the later card, so nobody else can show that it had one, and it can keep the earlier.

It needs no break either: an entry's annex can grow, so a later release can have a member sign that their entry came with a card. For a home that has not moved it stays a price, and open.
