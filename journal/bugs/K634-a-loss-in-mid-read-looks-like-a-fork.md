# K634: a loss in the middle of a read looks like a fork

**Closed** in both libraries. A check that follows an answer now knows whether a loss has come since that answer, and not since its own start. It then holds the authority to nothing, keeps no head, and asks again.
Rust's reads of a gap had the same window. The test is TypeScript's "a loss between a page and the check of its floor accuses nobody". Rust's is `a_loss_between_an_answer_and_the_reads_that_check_it_accuses_nobody`, which suspends the call at each moment in turn. It still passes with `may_have_lost` taken out, in three stagings, so it does not pin that mend.

 Found by the rule `noLiesOrCrashes` in `checks/`, on real processes, in TypeScript, once in 35 losses.

A client took an answer from an authority that ran on after a rescue, and learned of the loss while it checked that answer's receipts. It then read its admission from the new authority, under the lost head.
The call failed, and said that this honest server had failed the check `Fork`. Nothing false was delivered.
