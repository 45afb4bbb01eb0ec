# One lineup

**The problem.** Testers, all models, followed the manual's steps for moving replicas, and found seven faults with one cause. Each part kept its own list of the replicas.

| Part | Went by | Bug |
|---|---|---|
| Fronts, a home's trunks, a server's calls to itself | The config at the start | K2501 |
| Cards | The config, and the home by the one at its start | K2502 |
| Backups | The config at the start | K2503 |
| A damaged replica | The same | K2353 |
| Refills | The first log | K2321 |
| Yielding and room | The first log, with learners as voters | K2504, K2505 |

**The choice.** `Lineup` is the present membership of all logs: every member that any log still has, and each log's voters. A process with no log keeps `Hearsay`, which is the last lineup that a replica has sent it. A config only says where to ask first.

No option but this one was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| Have everything reload the config | It is the operator's wish, and changes before the replicas do. A slip in it would reach users and fronts at once. |
| The first log's membership, as before | Logs change one by one, and the first is the smallest. It lets a replica go that still leads another. |
| Rank a home's replicas among the present voters | Every crash would move all trunks twice. |
| End a home's tails when its replicas change | All its readers would come back at once, at every front. Moving a group to another trunk costs one restatement. |
| A new kind of update for fronts | A front of 0.7.0 ends its watch at one. It skips an addition. |
| Have fronts poll | Three replicas of a small server move within one period. |

A process keeps its own config's address for a replica until that moves, as a log does, since hosts may reach each other by different names.
