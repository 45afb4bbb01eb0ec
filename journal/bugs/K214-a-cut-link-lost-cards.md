# K214: one cut link between two replicas lost homes' cards

**Outcome: closed by [cards in the stream](../decisions/cards-in-the-stream.md), and its expected failures pass.** The rest is as it was written before that.

**Partly fixed.** Found by the tester of the record, a model, on real processes. Release 0.3.0 has it too.

**How it showed.** The link was cut for 7 s while members joined, each the first from their home. After a retirement 15 to 21 of 72 could not find their group.

**Cause.** Only the trunk's replica has the card. A replica that took the join asked for it once, and a failed call or proposal was never repeated.

**Fix.** It tries again while the group lacks the card, for as long as an idle trunk stays open, 30 s. If a renewal has come between the request and the card, the next tenure gets it.

**Wrong guesses.** A server of one log does not show it, with 12 joins in turn or 30 at once: it takes several. A cut that outlasts the trunk was expected to lose cards still, but one of 300 s loses none in the test.

**Tests.** `a_card_is_kept_although_two_replicas_are_parted_at_the_join` and `a_card_is_kept_although_a_renewal_comes_right_behind_the_join`, in `crates/server/tests/server/telling_homes.rs`,
fail without their parts of the fix. The tester's script strands 0 of 72.

**Cost.** For a home that shows no card, a request sets off calls to the fellows for 30 s, at most two a second to each, and further requests in that time set off none.

**What remains.** Found by the model that tested the fix, on real processes. With a handoff a second after the join, still in the cut, 15 of 72 members lost their group. With two renewals it was 7 of 72.
By reading, the tries outlive the source's copy, whose erasure does not wait for them, and go on only to the next tenure on the same server. No fix has been tried.
The expected failure is `a_card_is_kept_although_the_group_moves_while_two_replicas_are_parted`, in the same file. It shows the handoff.
