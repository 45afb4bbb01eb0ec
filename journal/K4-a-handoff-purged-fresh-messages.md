# K4: A handoff purged fresh messages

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
would have ended every handoff to a server of the last release. Now only one with misdated commits does, as "declined".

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
Within the 60 s, invites end that much sooner. Handoffs between servers whose times agree send nothing more.
