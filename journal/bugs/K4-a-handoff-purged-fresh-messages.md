# K4: A handoff purged fresh messages

**Closed.** What remained needed a source of 0.3.0, and wire version 4 takes no group from one. The code for such peers went with it: the probe with attempt 0, the search of a copy for
overdue messages, the refusal of early seals, and the fault of clocks that was signed as `Declined`. A target that is told nothing of dates still takes the seals to be of its present time.
Old logs replay by that rule, and a lying source gains nothing by silence that it could not gain by purging the messages itself.

Found by the testers of handoffs and of the operator's procedures, both models, with their scripts `handoff/03` and `operator/06`.

## How it showed

A server came back from a long outage, members wrote, and the group was handed on. The target purged messages of 13 s under a retention of 7 days.
So did a target whose own time was days ahead.

## Cause

Those messages bear dates from before the outage. What protects them is the list of leaps in the source's log, which was no part of the group.
And nobody compared the two servers' times.

## Fix

- Before the freeze the source sends the dates that are too early (`Misdated`), and the tenure keeps them and passes them on. Of its own log's leaps it
  heeds only those that ended after its activation, so it keeps nothing late that another server dated rightly.
- A target that is up to 60 s ahead is one more such row: everything is younger by that much. Past 60 s the handoff ends with `Clocks`.
- So it does while either time is not confirmed. A renewal stays with the same log, and is made all the same.

The source compares the times, by the limit that `Promised` already carried. A request of its own at the offer would find a skew before the copy, but
would have ended every handoff to a server of the last release.

Not chosen: to let a group run behind its log until it has caught up, which would keep invites whole too. Retries are forgotten by the log's time, so an entry could land twice.

## Tests

In `crates/server/tests/server/handoff_times.rs`, each seen to fail without the fix:

- `what_was_written_before_a_confirmation_keeps_its_retention_through_handoffs`
- `a_target_that_is_a_little_ahead_purges_nothing_early_and_nor_does_the_next`
- `a_targets_own_leap_keeps_nothing_that_another_server_dated`
- `a_time_that_is_not_confirmed_stops_a_handoff_until_it_is`

`handoff/03` passes in its three stories, and `operator/06` in both. So do their controls.

## Cost

A group cannot leave or enter a server whose time is not confirmed, nor enter one that is over 60 s ahead. A skew is found only once the copy is whole.
Within the 60 s, invites end that much sooner. Each handoff takes one more round trip, before the notice.

## Beside the last release

Both were found by the tester of the handoffs' fixes, a model.

**A target of the last release** does not know `Misdated`, and the handoff ended as "declined": on a skew of a second, or for good after any leap. At first it then went on unless a stream would lose by it.
That [showed hidden circles](K100-a-verdict-showed-a-hidden-circle.md), so now it always ends with `Incompatible`, whose text names the cause.

**A source of the last release** compares no times, so a target that was days ahead purged fresh messages. A source now always sends `Misdated`, if only with no rows. A target that was sent none
takes all of the gap between the seals and its own time for its lead. Seals that were only late then keep text that much longer.

Such a source says nothing of its own leaps either. But it keeps what they protect, so a copy that still has a message 130 s past its retention at the seals shows one. The target then counts
the retention of all that came from the handoff. That covers every leap that is longer than a retention, which are those that made it purge fresh messages at once.

The tests are in `handoff_times.rs`. The first two were seen to fail without their changes:

- `a_target_that_is_ahead_purges_nothing_early_although_its_source_says_nothing_of_dates`
- `a_target_keeps_what_an_earlier_release_dated_before_a_confirmation`
- `a_target_keeps_nothing_late_from_an_earlier_release_that_has_not_leapt`

## What remains

A source of the last release whose leap was shorter than the retention. Messages from between the leap and its confirmation are purged early by the leap's length. The expected failure is
`a_target_keeps_what_an_earlier_release_dated_before_a_leap_within_the_retention`, in the same file. Upgrade the source first.

In one world a message was written on the 1st, and the group was silent until the 11th. In the other it was written on the 11th, and dated the 1st. The target is sent the same bytes, so it purges
early in the second or late in the first. It could only refuse every group from such a source, or each with a retention anywhere. The first would keep groups at a server whose operator never upgrades, and the second would show hidden circles.

Two more ways were looked at. In the code of 0.3.0 only the cutoff of retention reads the list of leaps, so no request to such a source gives it. And a leap does leave a gap of over 10 minutes in the dates of all streams, but so does every quiet night.
To take each gap for a leap would keep the text of most groups late, by an amount that shows when their hidden circles were silent.
