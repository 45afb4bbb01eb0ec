# One function says whether a wait is over

**Problem.** Retention knew which dates a leap of time had made too early. Dormant circles compared bare dates, so [a leap erased one at once](../bugs/K1500-a-leap-erased-a-dormant-circle.md). Invites had a third comparison of their own.

**Design.** `machine/src/due.rs` answers `No`, `Perhaps` or `Yes`, from a log's time and its doubts. Only `Yes` erases. An invite that is `Perhaps` over is neither used nor refused.

The doubts travel between replicas beside the log, and are not in it. So a command's proposer asks, and applying checks only the dates, as it always has. Old logs therefore replay unchanged. A standby asks by its own time before it agrees to drop a circle.

| Option, weighed on paper | Why not |
|---|---|
| Put the leaps into the log | A leap and the first command that bears its time would have to be one entry. It needs a new format, for the same answers. |
| Count the wait in seconds of running | A server that is off each night would never erase, and a handoff would need the count. |

An empty circle still goes by dates. Its 300 s are the deadlines of its entries, which pass with any leap.

## Whose word makes a leap count

A witness's did, and any member's home is a witness. It now only ends the two minutes of trial, so that dates are right at once. Nothing ages by the leap until the operator confirms it.

**Price.** After a real stop of over 10 minutes, purges are late by its length until `confirm-time`, also at a server with witnesses. `status` says so. Only the last 16 stops count.
