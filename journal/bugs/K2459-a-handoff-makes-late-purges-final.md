# K2459: a handoff makes late purges final

**Fixed.** Found by a tester of the operator's tools, a model. A group was handed on or rescued after an outage that no operator had confirmed. Its messages then outlived their retention by that outage, whoever confirmed the time, and no `status` said so.

**Cause.** The outage went along as a span of dates that are too early, like those that no word can mend.

**Fix.** Such a span starts at 1 in place of 0, which earlier releases pass on and treat alike. The new server's `status` counts it, and its `confirm time` drops it by `Command::TimeConfirmed`. The test is `an_outage_that_a_group_has_brought_along_is_shown_and_can_be_confirmed_by_its_new_server`.

**Cost.** `status` looks at each group. That was not timed. A span that a source of 0.7.0 has sent bears no mark, and stays.
