# K87: A stopped tenure was kept for good

**Outcome: closed by [runs](../decisions/erasing-former-copies.md), and the expected failure passes.** The rest is as it was written before that.

Found by the tester of the record, a model.

A server was restored from a backup of a group that it had since handed away, and was then handed the group back. Purged text stayed in the held tenure, beside the live one.

## Cause

Nothing erased a stopped tenure, since it may be all that is left of its group.

## Fix

The leader erases it once the filed chain continues its own, and the chain's last tenure is in this log or on all three replicas of its server. A longer chain alone is not enough:
after a lost renewal it leads to a tenure that nobody holds. The questions that follow a start cover stopped tenures too, so a home can bring that chain.

## Test

`a_held_group_is_erased_once_it_is_safe_with_a_later_authority_and_no_sooner`, in `crates/server/tests/server/backups.rs`, seen to fail without the fix. The tester's script passes, with and without its control.

## The first fix destroyed the only copy

Found by the tester of the handoffs' fixes, a model. A group went from a to b and back, and a was restored from before. A home knew the chain only as far as b.
b called its tenure settled, as it also does once it has handed the group on and erased it. So a erased all that was left.

After that word, the leader now asks the same server for the chain, and erases only if it ends at that tenure. Servers of the last release answer both questions.

The same tester suspected that a source which was rolled back, and gave receipts, lost those commits once it learned the chain. It did. The second fix erased only tenures
that were held, and kept all that had stopped while they served.

The tests are `a_held_group_is_kept_while_the_last_server_that_is_known_has_only_passed_it_on`, in `backups.rs`, and `commits_that_only_a_server_which_has_stood_down_has_are_kept`,
in `lost_handoffs.rs`. Both were seen to fail without the change. The tester's script passes in both stories, and so does its control.

## The second fix was wrong both ways

A tenure that stood down kept its text for good, even if it had signed nothing new. And a server that was rolled back, gave receipts, and then lost two replicas
was taken for any held one. That was a lead from reading, and a test confirmed it: the commits were erased, and no other server had them.

The phase cannot say whether a tenure holds anything of its own, so now the commits are compared (`authority/src/handoff/descent.rs`). Once the group is safe further on, the leader asks the last
authority whether each stream's head is in its history (`HasCommits`, 256 at a time). Only then does it erase, whatever stopped the tenure.

A circle that the authority lacks was either erased there when it emptied, or made here after the rollback. It counts as erased if the authority lacks its first commit too, and its last is older
than this tenure's seal. That alone rests on a clock: a circle that was made while the rolled-back server's time was still before the seal, with no other new commit in the group, would be erased.

| Option | Why not |
|---|---|
| Compare only dates with the seal's | Every stream would rest on the clock of a machine that was rolled back |
| Keep the tenure if any circle is missing | Every group that has lost a circle since the backup would keep its text |
| Answer "no such circle" | A former authority could test any id for a hidden circle. Now it needs a commit of it. |

The tests are in `crates/server/tests/server/superseded.rs`. `a_server_that_was_rolled_back_and_has_signed_nothing_since_keeps_no_purged_text` and
`receipts_that_a_rolled_back_server_gave_are_kept_also_if_it_then_loses_two_replicas` were seen to fail without the change.

## Cost, and what is kept on purpose

- An authority of 0.3.0 does not know the question, so the stopped tenure stays until that is upgraded.
- A former authority can find out whether a circle that it held has since been erased.
- A tenure with a commit that the authority lacks is kept whole, with any text that is purged elsewhere, and the log says so. It is the only copy of that branch. An expiry that it signed after the rollback counts too.
- A server that nobody shows the longer chain keeps what it holds.

## The third fix erased a circle, and is partly taken back

The tester of the handoff's fixes, a model, restored a server from too old a snapshot, had it hand the group on, and restored it from the later snapshot. A circle that only that one held was erased, with right clocks.

A missing circle now counts as erased only if it is empty here too. So the second option above is taken after all for circles with members, and **a group that has lost such a circle since the backup keeps its text**.
`a_circle_that_was_never_handed_on_is_kept` was seen to fail before. The tester's script was not rerun. One case of the earlier test is now the expected failure
`a_server_that_was_rolled_back_keeps_no_purged_text_although_a_circle_was_erased_since`.

## A further attempt, taken back

The idea was that an erased circle can be told from a lost one by the order of the stopped tenure's own log. No commit is dated before the head that the group-wide stream had then, whatever the clocks say.
So a circle's last commit came before the group-wide head if its date is earlier. The authority has that head, so the log that handed the group on had the whole circle, and it was erased there.

With real processes and a backup that 0.3.0 wrote, the text stayed before the change and went with it. With the message lost, it stayed.

The rule is wrong if a rolled-back server makes that very head again: the same entry, at the same position, dated the same second. The tester of the last fixes, a model, did that on real processes,
with the clocks rolled back too and the entry sent again. In 3 of 16 groups the only copy of a circle, with its receipts, was erased. Kept text is the lesser harm, so the change was reverted.

**Open:** the erased circle had members when the backup was made. The expected failure is unchanged.

| Option, none of them built | Why not |
|---|---|
| Compare with the latest head of any circle | A circle's time can be ahead of its group's |
| Ask the authority what it has purged, and withhold only that | The slots would lack their purges, so what may be the only copy of a branch could no longer be verified |
| Have the authority remember erased circles | The backup may end at any commit, so it would keep an id for each, for good |

## A stopped copy follows its successor's purges

The tester of limits, a model, showed purged text staying after a rescue in which the old server took one write (the case `limits/19`).

| Option | Result |
|---|---|
| Drop all text up to where the histories part | The copy could no longer stand in for a successor that is lost. |
| Ask the successor what it has purged of the commits that both have | **Chosen.** The copy owes those purges as a standby may, and a reopening lists them as missing. |

It finds the last common commit of each stream by halving, so a position that a rollback has used twice loses nothing. It asks by periods of time, since a cursor would show how long a circle has grown.

**Cost.** One call every 10 s for each 256 streams of a kept copy. Across a loss, a former server or standby can learn which texts that it holds of a circle are purged, and whether the circle is erased. Across handoffs it learns nothing of circles.

**Still open.** Purged names and topics stay (the expected failure in `known/strays.rs`). So do texts beyond 2,048 purged ranges of a stream, those of circles that only handoffs have followed, and those of a circle that was erased while the copy was not asking.

**Test.** `a_stopped_copy_erases_what_its_successor_purges_and_can_still_go_on`, which extends the former expected failure. The case passes, with and without its control.

## Names and topics

With each answer, the successor now lists the slots in the purged ranges that it has stripped. The copy strips them too, and a member's row if that shows the name. It is then in the state of a standby that got a slot ahead of its purge, so a reopening lists each as missing.

**Still open:** a stream's own name or topic that is in use at the copy's end. The fold lets no purge take that, so the copy could no longer go on. That needs a new format of streams. It is the expected failure in `known/strays.rs`.
One answer searches 131,072 purged slots of a stream, and a name takes up to three of the copy's 2,048 ranges.

**Test.** `a_stopped_copy_erases_a_name_that_its_successor_purges` in `saved/strays.rs`, the former expected failure. It now also restores the copy, reopens it and hands it on.

## A stream's own name and topic

**Fixed.** The fold does let a range of one position take those, so it needed no new format. The copy strips its settings, whose hash stays the same, and a reopening lists the slot. The group then has no topic until one is set.
The former expected failure is now `a_stopped_copy_erases_its_present_topic_...`, which also goes on from the copy.

A channel's name that is in use at the copy's end still stays, as do texts beyond 2,048 ranges.

## A channel's name

**Fixed.** The fold already let a range of one position take it. The copy strips the row, whose hash stays the same, so the checkpoint also had to notice a change that no root shows. The test is `a_stopped_copy_erases_a_channels_present_name_…`.

## More than 2,048 ranges

**Fixed.** A copy owed no more than one `Missing` could name. A loss may now be followed by several, so the count of a copy's room is gone, for standbys too.
A reader sees one slot at a time, so the rule has no state: the list after *k* others must begin past index 2,048 *k*, as it does if those are full. In a long stream a dishonest tenure can thus list texts a little later than at its loss, where it could have listed them all.

The runs that a copy owes are now put in order once for each command, since each new one sorted them all. The search for lost texts leaves them out: past its own limit it bridges gaps, and would have taken texts that nobody had purged.
