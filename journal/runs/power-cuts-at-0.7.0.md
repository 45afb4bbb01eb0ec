# Power cuts at 0.7.0

## The question

Does a real power cut lose a receipt, when it strikes a leader, a zone or all replicas at once? On one machine the lab can only kill processes and cut their files back to their last sync, which trusts its own idea of what a sync saves.
The smallest set that answers it has seven machines: five voters of two cores, one for the witness and the homes, and one for the clients.

## The answer: no receipt was lost

`power-cut.toml`: five voters in zones of two, two and one, with a witness, under 2,000 commits and 40 joins a second for four minutes. The machines were virtual.
A cut killed a machine's programs and dropped its unsynced writes, as a marker file showed each time. That is a guest's cache, and no disk's own.

| Build; seed | Cuts | Receipts checked | Joins; the slowest, s | Gates |
|---|---|---|---|---|
| `53cb05f9`; 4101 | Two leaders, the group's among them, each larger zone, and all five three times | 509,199 | 9,789; 3.9 | All held |
| `e3b16cd2`; 4103 | Each log's leader, each larger zone, and all five three times | 508,664 | 9,463; 5.3 | All held |

A leader was down for 4 s, a zone for 8 and all five for 2. No cut raised an alarm that needed an operator. The witness was never struck.
An earlier run of the first build cannot be judged, since its machines were given up before the clients' record had been copied.
