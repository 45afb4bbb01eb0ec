# K3: a replacement with another number of logs

**Found by** the tester of the operator's procedures, a model.

**How it showed.** An empty replica with `logs = 3` joined a server of 4, said that it was serving, and founded groups in the wrong logs. They were never found again.

**Cause.** The number was checked only against the names of the replica's own directories.

**Fix.** Every letter between replicas states it, and one with another number is treated like one of [another history](K1-two-histories-mixed.md).
An empty log makes no directory until it has met its peers, so the replica starts once its config is put right, with nothing to clear away.

**Tests.** `histories::a_replica_with_another_number_of_logs...` of the log, and `slips::a_replacement_with_another_number_of_logs...` on real processes. Both failed with the number left out of the letter.

The tester's script `operator/04` passes, with and without its trigger.

**Cost.** One byte in a letter.
