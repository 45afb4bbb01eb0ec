# K2652: a witness that is the standby did not say so

**Fixed.** Found by a tester of the operator's tools, a model. In a federation of two, a restored server reopened a group with no flag, although its witness had become the standby since the backup.

**Cause.** It asked that server only for its rows as a witness, and it has none for a lease that it is the standby of.

**Fix.** A reopening also learns the named witness's chain, which has the appointment or the rescue. It shows none. A witness of 0.7.0 answers that too. The test is `a_witness_that_is_itself_the_standby_says_so`.

**Cost.** One more call for each group.
