# Power cuts at 0.7.0

## The question

Does a real power cut lose a receipt, when it strikes a leader, a zone or all replicas at once? On one machine the lab can only kill processes and cut their files back to their last sync, which trusts its own idea of what a sync saves.
The smallest set that answers it has seven machines: five voters of two cores, one for the witness and the homes, and one for the clients.
