# K2142: a backup from before the standby's lease was reopened beside a rescue

**Fixed.** Found by a tester, a model, on real processes.

A server is restored from before its standby was named, and is cut off from that. The owner reopens the group there, which dismisses the standby. But the log has no row for the lease, so it signs without one, and the witness never hears of the dismissal. It then gives the standby its word, and both give receipts.

**Fix.** Unless the log has that appointment's row, with the witness that the config names, the standby itself must answer and file the loss. Otherwise the owner must take the risk.

| Not taken, by reasoning | Why |
|---|---|
| Make the row anew | Its id follows from a tenure key that the backup may lack, and nothing says which witness the standby has stored. |
| Always need the standby | A dead one would bar every restore, although the witness can store its dismissal. |

**What stays.** A server that names no witness cannot tell that it had passed over one home for another since its backup. And a cut between the standby's answer and its filing leaves a stored loss that a home may have begun.

**Test.** `two_of_three::a_backup_from_before_the_standbys_lease_is_not_reopened_while_that_is_cut_off`.
