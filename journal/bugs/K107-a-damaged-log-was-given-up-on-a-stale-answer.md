# K107: a damaged log was given up on a stale answer

**Found by** the second tester of the core, a model, with their script 6.

**How it showed.** One replica was damaged and one down. The third said that it was whole, and then rebooted without its volume. When the second returned, the damaged one set its
files aside, a loss was found, and every group was held.

**Cause.** The wait for two whole peers kept the first answer for as long as the second took.

**Fix.** Once both have answered, both are asked again, at once and only once. Both must be whole and of one history, or the wait begins again. A damaged store already asked both together.

**Cost.** One round trip before a refill.

**Test.** `a_damaged_log_is_not_given_up_on_an_answer_that_no_longer_holds` in `log/power_cuts.rs`, seen to fail. The script passes, with and without its control.
