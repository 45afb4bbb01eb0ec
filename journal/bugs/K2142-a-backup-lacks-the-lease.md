# K2142: a backup from before the standby's lease was reopened beside a rescue

**Fixed.** Found by a tester, a model, on real processes.

A server is restored from before its standby was named, and is cut off from that. The owner reopens the group there, which dismisses the standby. But the log has no row for the lease, so it signs without one, and the witness never hears of the dismissal. It then gives the standby its word, and both give receipts.

**Fix.** Unless the log has that appointment's row, with the witness that the config names, the standby itself must answer and file the loss. Otherwise the owner must take the risk.

| Not taken, by reasoning | Why |
|---|---|
| Make the row anew | Its id follows from a tenure key that the backup may lack, and nothing says which witness the standby has stored. |
| Always need the standby | A dead one would bar every restore, although the witness can store its dismissal. |

**Test.** `two_of_three::a_backup_from_before_the_standbys_lease_is_not_reopened_while_that_is_cut_off`.

## With no named witness

**Fixed.** The row was believed if the config named none. But such a server passes over a home that is silent, and that one keeps its row. A restored server then had its dismissal stored there, where the standby no longer looks.
Now only the config can vouch for the row. **The cost:** after a restore with no named witness, a group whose standby is silent needs `--risk-fork`.

A cut between the standby's answer and its filing had been listed as open. By reading it is harmless, since such a loss is shown to the standby alone.

**Test.** `a_backup_from_before_a_change_of_home_is_not_reopened_while_the_standby_is_cut_off`.

**What stays is the third limit of [two of three](../decisions/two-of-three.md).** If the config goes back too, and names a witness that was down when it was replaced, then nobody whom the server can ask has heard of the change.
