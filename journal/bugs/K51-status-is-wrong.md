# K51: `status` and `/health` were wrong

**Found by** the testers of the operator's procedures, of greedy callers and of ordinary set-ups, all models, with their scripts `operator/08`, `operator/12`, `stress/14` and `older/52`.

| How it showed | Cause | Fix |
|---|---|---|
| A replica 38 s behind said that it served | It compared what it had applied with its own last entry | It compares with what the leader has said that it holds, and is well again only after a confirmation within 2 s |
| `status` exited 0 for a server that was not running | It compared only the replica's number | It compares the key, or the replica's address if it cannot read the key |
| Eight idle callers shut the port | No connection was ever closed | Each answer closes its connection, and one that is 250 ms old makes way for a caller who waits |
| Nothing named a peer out of reach | | `status`, the log and a gauge name an authority that a home cannot reach, and a home that cannot be told of a handoff |
| `guildhall_serving` was absent from a damaged replica | It was set only once the files were open | It starts at 0 |

**Cost.** Monitors connect anew for each request. A backlog of silent callers is cleared at 28 a second.

**Tests.** `cli/operator_port.rs` and the first test of `server/statuses.rs` were expected failures. The second test there asks for a field that did not exist. The gauge is checked in
`holes_past_the_end_of_every_log_cost_nothing_and_two_damaged_replicas_stay_shut`, which was not run without the fix. All four scripts pass with and without their controls.
