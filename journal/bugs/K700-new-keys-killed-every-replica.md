# K700: one member's new keys killed every replica, again at each start

Found by the tester of rules and guards, a model (the case `guards/01`). At default quotas and 512 MiB, a newcomer made 124 circles and replaced their key in a loop.
All three replicas ran out of memory, and again when they replayed the log.

**Cause.** A `Certify` is a few hundred bytes of log, and commits about 400 in each circle. Checkpoints fell due by the log's bytes, and nothing ever waited for one.

**Fix.** Each commit of a tenure's own counts towards a checkpoint, and past a bound the log applies nothing until one has been saved, in a replay too.
[The decision](../decisions/cost-by-commits.md) has the options and the cost. The case now peaks at 70 MiB.
The files on which all three replicas of 0.5.0 died at their start were then given to the new program. All three started, and another group took a message.

**Tests.** `new_keys_in_many_circles_reach_the_disk_although_the_log_has_hardly_grown` in `bounded/caused_commits.rs`, which found 77 kB stored without the fix,
and `a_backlog_waits_for_the_checkpoints_that_the_machine_needs` in the log's `checkpoints.rs`.

## While checkpoints fail

The log cannot wait then, and only the commands' own bytes counted towards the 64 MiB at which a replica is full. So new keys still piled up without end.
Now their commits count too. A new key takes its commits' size from the member's allowance, and a renewal needs half of the reserve.
The test is `new_keys_stop_instead_of_piling_up_in_memory_while_checkpoints_fail` in `saved/full_disks.rs`, which made 150 keys without the fix. No test has the renewals.
