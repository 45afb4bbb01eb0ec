# K2148: a dismissed standby's lease bars a later reopening

**Open.** Found by a tester, a model, on real processes. It came with the fix of K2147, and errs on the safe side.

A standby is dismissed while the witness is down. The server is later backed up and restored, with every other server up. `server reopen` then says that the witness knows of a standby "that was named after this copy", and advises a rescue, which nobody can make. Only `--risk-fork` reopens the group.

**Cause, by reading.** The standby has stored the dismissal, so the authority drops its row and asks the witness nothing more. The witness's row is still live a minute later, and looks like one that the backup has forgotten.

**A way, not tried.** Have the authority say which appointment its chain has last ended, and the witness count only the rows of later ones.

**Expected failure.** `a_standby_that_was_dismissed_while_the_witness_was_down_bars_no_later_reopening`, in `known/two_histories.rs`.
