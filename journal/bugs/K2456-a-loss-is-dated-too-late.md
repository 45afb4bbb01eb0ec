# K2456: a loss that a member has shown is dated too late

**Fixed.** Found by the tester who kept a record, a model. A server went back to a snapshot, and someone wrote before a member stopped the group. The loss said that nothing was missing from before that write. So readers of a lost circle were told of no loss, and its authors' lists lacked their messages.

**Cause.** `copied` was the date of the group-wide head.

**Fix.** The stop now carries a date, in `Halt::LostSince`. It is that of the last group-wide commit before the first jump that may be later than the shown statement. A jump that was made while the server's time was behind counts as later, whatever its date. Only the group-wide stream is read, since any other could be hidden.

The test is `a_loss_is_dated_before_the_rollback_whatever_was_written_since`. Without these changes it fails earlier, at [K2455](K2455-a-lost-commits-holder-stops-nothing.md), so the wrong date was seen only on real processes.

**Cost.** A plain restart in the minute before the statement dates the loss earlier than it need be.
