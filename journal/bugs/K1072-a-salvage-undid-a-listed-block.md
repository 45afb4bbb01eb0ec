# K1072: after a salvage, a listed block did not hold

**Fixed.** Found by the tester of the operator's tools, a model, on real processes. A user was listed as blocked, and wrote.

**Cause.** A ruling on a user is in every log, and `salvage` had cut one log short of it. [K741](K741-a-backup-published-some-logs.md)'s fix levelled the logs only in `restore`. A lost unblocking had the opposite effect.

**Fix.** After each start a replica compares every log with the first, and gives again any ruling that differs. `salvage` cannot do that itself, since a ruling may be only in entries that it does not apply.
The first log takes the order first. Otherwise it could lift a block that an operator's command had just put in the other logs, and that command would still succeed.

**Cost.** Two confirmed reads for each further log at a start. The logs can differ for about a second after they begin to serve, during which a salvaged log's groups are held.

**Test.** `last_disks::a_salvaged_server_blocks_just_those_that_it_lists`, seen to fail.
