# K127: a retention that was just set is taken for a leap of the clocks

**Fixed.** Found by the tester of the handoff's fixes, a model, on real processes, with a control that passed.

**How it showed.** A member sets a retention in a hidden circle within seconds of a handoff from 0.3.0. A group-wide message with a retention of 240 s then stays readable for 444 s, which the owner can see. It came with [K4](K4-a-handoff-purged-fresh-messages.md)'s last fix.

**Cause.** `shows_leap` ignored how long the setting had been in force.

**Fix.** An overdue message shows a leap only if its stream's retention was not set in the last 130 s before the seals. To compare the settings' roots would be cheaper, but any new topic would then hide a leap.

**Test.** `a_retention_set_in_a_hidden_circle_just_before_a_handoff_delays_no_other`, in `handoff_times.rs`, which was the expected failure.

**Cost.** The target reads those 130 s of each stream that looks overdue. If only such a stream could have shown a real leap, the leap goes unseen, as it does when the retention is set after the handoff. That is K4's remainder.
