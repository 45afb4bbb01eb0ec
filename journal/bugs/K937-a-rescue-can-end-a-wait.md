# K937: a rescue can end slow mode's wait

**Fixed.** Found by reading, by the model that fixed [K920](K920-a-handoff-ends-slow-modes-wait.md).

A standby does not count a post that was retracted before it arrived, so after a rescue its author may post once too soon.

**Fix.** A feed sends all waits after its first cut, and after a later one the new waits of each stream that has a new purge. They follow the cut, since a wait cannot begin after its stream's last commit. So a source that dies within that round trip loses them, with its last moments.

**Test.** `full_standbys::the_wait_after_a_message_that_the_standby_never_had_outlasts_a_rescue`, the former expected failure.
