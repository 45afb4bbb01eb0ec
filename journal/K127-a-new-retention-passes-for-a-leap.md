# K127: a retention that was just set is taken for a leap of the clocks

**Open. No fix has been tried.** Found by the tester of the handoff's fixes, a model, on real processes, with a control that passed.

**How it shows.** A member sets a retention in a hidden circle within seconds of a handoff from 0.3.0. A group-wide message with a retention of 240 s then stays readable for 444 s, which the owner can see. It came with [K4](K4-a-handoff-purged-fresh-messages.md)'s last fix.

**Cause.** `shows_leap` ignores how long the setting has been in force.

**Worth trying.** Count from the commit that set it.

**Expected failure.** `a_retention_set_in_a_hidden_circle_just_before_a_handoff_delays_no_other`
