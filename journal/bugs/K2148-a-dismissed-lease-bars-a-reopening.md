# K2148: a dismissed standby's lease bars a later reopening

**Fixed.** Found by a tester, a model, on real processes. It came with the fix of K2147, and errs on the safe side.

A standby is dismissed while the witness is down. The server is later backed up and restored, with every other server up. `server reopen` then says that the witness knows of a standby "that was named after this copy", and advises a rescue, which nobody can make. Only `--risk-fork` reopens the group.

**Cause, by reading.** The standby has stored the dismissal, so the authority drops its row and asks the witness nothing more. The witness's row is still live a minute later, and looks like one that the backup has forgotten.

**Test.** `a_standby_that_was_dismissed_while_the_witness_was_down_bars_no_later_reopening`, in `known/two_histories.rs`.

**Fix.** The server asks only about appointments beyond the end of its chain: see [K2147](K2147-a-backup-knows-of-no-standby.md).
