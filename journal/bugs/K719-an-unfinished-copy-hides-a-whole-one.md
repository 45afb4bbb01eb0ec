# K719: a standby's unfinished copy hides a whole one

**Fixed.** Found by the tester of handoffs and rescues, a model, on real processes: the case `rescue/04`.

**How it showed.** A former server with a whole, stopped copy was named the standby, and the group's server was lost during the first copy. No command could reopen the group, and only the lost server could dismiss the standby.

**Cause.** `View::stopped` took the copy with the highest tenure number, whole or not.

**Fix.** It takes the latest whole one, and an unfinished one only if there is no other, to refuse it. A reopening erases the unfinished ones: if the group had a further tenure that the standby never followed, the new tenure's number
would not have replaced that copy, and its text would have stayed. Both are behind `Rule::AnyWholeCopy`.

Alone this would widen [K717](K717-a-rescue-takes-an-old-copy.md) from a moment to the whole of a first copy, so the two landed together. No other option was tried.

**Cost.** None.

**Test.** `last_copies::an_unfinished_copy_hides_no_whole_one_and_goes_at_the_reopening`, which failed with `NotAllowed`.
