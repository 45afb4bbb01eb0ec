# K2147: a backup that knew of no standby was reopened beside its rescue

**Fixed, for a server that names a witness.** Found by a tester, a model, on real processes.

The backup is older than the standby's naming, and the only home has been down since. The owner rescues the group. The operator restores the server behind a cut, the stale home answers, and the standing order reopens it. The named witness had given its word, but could not tell for which group.

**Fix.** The public half of a lease's id now follows from the group's id, and ends in the place of the appointment in the chain. Before it stores a loss, a server asks its named witness whether it has a live lease from beyond the end of the chain that it knows.

A first try asked for any lease that the log lacked. A witness that had been down at a dismissal keeps that row, so each later restore was held in vain (K2148).

| Not taken, by reasoning | Why |
|---|---|
| The witness files each chain | It would cost by the group, and by each record. |
| A name under the server's secret key | The log makes the id, and a handoff carries it. |

**Cost.** One call for each reopened group. Whoever knows a group's id can ask the witness whether it has a standby, which the chain shows anyway. They can also plant such a lease, and the operator then needs `--risk-fork`.

**Test.** `two_of_three::nor_is_it_on_the_word_of_a_home_that_has_not_heard_of_the_standby`.

## A planted lease

**Fixed.** A witness keeps which server each row has heard first, by `LeaseStep::WitnessFor`, and counts only the asker's own. The test is `a_lease_that_another_server_has_made_up_holds_no_restore`.

**Cost.** One more stored row for each lease. A lease that a later server has made at the same witness no longer holds the first server's restore. A row from before this release counts for anyone.
