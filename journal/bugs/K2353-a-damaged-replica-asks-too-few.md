# K2353: a damaged replica asks too few

**Fixed.** Found by the simulation, in two of 10,000 seeds. Nothing is lost, and the other replicas serve.

A replica whose store is damaged sets it aside once every voter has answered that it is whole. It asks the replicas that its config named when it started, and reloads nothing while it waits.
If the server has gained voters that this config lacks, `may_refill` never has all the answers. The replica gives up after 60 s, and its error says to start the others, which are running. A start with the present config refills it at once.

**Fix.** It first asks those replicas for their [lineup](../decisions/one-lineup.md), and then asks all that are in it.

**Test.** `a_damaged_replica_is_refilled_while_another_is_added`. The seed replays only on 0.7.0, so the fix was also put into that, to act once the faults have ended. Seed 71000344 then passed, and without it gave the same trace as before.
