# K2321: a new replica cannot refill from the one that leaves

**Fixed.** Found by a tester, a model, in the outside check's `mixed`.

A replica is moved. The newcomer fetches each log's state from that log's leader, and logs `the other replica did not send the history` for the one that the leaver leads. That goes on until the lead moves.

| Run | Wait |
|---|---|
| Real processes, no fault | 3 s |
| `mixed`, where a replica that stayed was wiped during the move | 32 s, for both it and the newcomer. The two others served that log. |

**Cause.** A refill takes its source's address from `Config::members`, which is the first log's membership. That log may already have let the leaver go, and the newcomer's config never listed it. Why the lead moved so late in `mixed` was not traced.

A later tester, a model, moved all three voters at once. No voter was then left to take the lead, and the wait never ended.

**Fix.** Addresses come from the [lineup](../decisions/one-lineup.md) of all logs. Whatever counted members now counts voters, or means all of them.

**Tests.** `a_newcomer_refills_a_log_that_the_leaving_replica_leads`, which took 3.8 s, and `all_voters_move_at_once_although_one_log_is_fetched_late`.
