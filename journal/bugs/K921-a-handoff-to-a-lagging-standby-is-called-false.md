# K921: a handoff to a lagging standby is called false

**Fixed.** Found by the tester of the record, a model, on real processes of 0.5.0.

**Steps.** Stop a standby. Send a message, then 12 MB over 10 s, and retract the message. Start the standby behind a link of 2 MB/s, and hand the group to it at once.
Four handoffs in a row exited 6, said that the copy did not verify, and mentioned `--accept-loss`. Over 8 MiB in one second did the same with no retraction.

**Cause.** The backlog overflowed as in [K922](K922-one-retraction-strands-a-standby.md). A standby then begins a second copy, but a handoff gave up, and each attempt stopped the feed.

**Fix.** K922's ends the first story. Where the backlog still overflows, a handoff that has no promise yet now sets the copy aside too, and goes on with a new one in the same attempt.
Cutting within a second was rejected: the order between streams is not kept, so the cut might be no state that the group has had.

**Cost.** After such a burst the handoff copies the whole group, and needs room for it.

**Test.** `a_handoff_to_it_succeeds_at_once_also_after_a_burst_that_no_cut_divides` in `saved/lagging_standbys.rs`.
