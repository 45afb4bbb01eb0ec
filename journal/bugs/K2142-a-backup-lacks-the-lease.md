# K2142: a backup from before the standby's lease was reopened beside a rescue

**Fixed.** Found by a tester, a model, on real processes.

A server is restored from before its standby was named, and is cut off from that. The owner reopens the group there, which dismisses the standby. But the log has no row for the lease, so it signs without one, and the witness never hears of the dismissal. It then gives the standby its word, and both give receipts.

**Fix.** Unless the log has that appointment's row, with the witness that the config names, the standby itself must answer and file the loss. Otherwise the owner must take the risk.

| Not taken, by reasoning | Why |
|---|---|
| Make the row anew | Its id follows from a tenure key that the backup may lack, and nothing says which witness the standby has stored. |
| Always need the standby | A dead one would bar every restore, although the witness can store its dismissal. |

**Test.** `two_of_three::a_backup_from_before_the_standbys_lease_is_not_reopened_while_that_is_cut_off`.

## A change of witness since the backup

**Fixed: the standby must now always answer.** A server that names no witness passes over a home that is silent, and that one keeps its row. A restored server then had its dismissal stored there, where the standby no longer looks.
I first believed the row only if the config named the same witness. But a config can go back too, and a second reader, a model, would not have that as a limit.

**Cost.** A restored group whose standby is silent needs `--risk-fork`. If its log has the lease, it then still signs only once the witness has stored the dismissal.

A cut between the standby's answer and its filing had been listed as open. By reading it is harmless, since such a loss is shown to the standby alone.

**Test.** `a_backup_from_before_a_change_of_home_is_not_reopened_while_the_standby_is_cut_off`.
