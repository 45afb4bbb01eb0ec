# K2321: a new replica cannot refill from the one that leaves

**Open. It costs time, and loses nothing.** Found by a tester, a model, in the outside check's `mixed`.

A replica is moved. The newcomer fetches each log's state from that log's leader, and logs `the other replica did not send the history` for the one that the leaver leads. That goes on until the lead moves.

| Run | Wait |
|---|---|
| Real processes, no fault | 3 s |
| `mixed`, where a replica that stayed was wiped during the move | 32 s, for both it and the newcomer. The two others served that log. |

**Cause.** A refill takes its source's address from `Config::members`, which is the first log's membership. That log may already have let the leaver go, and the newcomer's config never listed it. Why the lead moved so late in `mixed` was not traced.

**A fix.** Take the address from the log that is being refilled. As a trial, `note_members` recorded the members of all logs, and the test below then passed. No other test was run on that, and other callers count those members, so it was not kept.

**Expected failure.** `known/moved_replicas.rs`: with the leaver 50 ms away, the newcomer takes 3.8 s, where it takes 0.9 if the group is in another log.
