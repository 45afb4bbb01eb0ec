# K9: a pause of a second ended a refill

**Found by** the tester of the log, a model.

**How it showed.** One replica was being refilled and another was lost. After one pause of 1.5 s the first went back to its gate, and waited there for the lost one.
Replacing that one then held every group, although the leader had every commit.

**Cause.** A replica that was behind and leaderless for a second forgot its peers' answers, and needed both again. But asking again only serves to lower the position that it waits for.
The answers are good for as long as the process runs.

**Fix.** It stays in Raft and asks on the side. It starts again only if both peers answer, and neither has as much as it waits for.

The same loss could be had with no pause, by replacing the lost replica before the refill had ended: the newcomer counted two replicas with no data of their own. An answer now says
how far its sender is through the gate. If one peer is catching up and the other is serving on its own files, the newcomer waits for the first. That is as safe as
replacing it after the refill, since the first heard the lost replica before that went. If only the lost one had what it waits for, it starts again, and the loss is found.

**Tests.** `crates/log/tests/log/refills.rs`. All three failed before the fix. `starts::a_replica_that_is_behind_does_not_elect_a_short_log` required the return to the gate. It now requires
that the replica is still catching up, and as before that nobody is elected and nothing is lost.

The tester's script `log/5` passes, with and without its trigger.

**Cost.** A replacement waits for a refill that is under way. If that refill cannot end, as on a disk that is too small, restarting its replica lets the loss be found.

## A restart in place of the pause

**Found by** the tester of the fixes of logs, a model.

**How it showed.** Replica 2 was being refilled when 1 was lost. Replica 0, which had every commit, restarted. Replacing 1 then held every group.

**Cause.** The gate waited for a refill only if an original had passed its own gate, which the restarted one cannot do without the replacement's answer.

**Fix.** A replica that is catching up, and found no loss, says which position it waits for. An original that has as much passes its gate, and the replacement waits for the refill.
Commits from before the refill began are within that position. Each later one is on the original or on the replica being refilled, which has kept running, and so has every later term.
If that one restarts too, the loss is found as before.

**Test.** `refills::a_restart_of_the_whole_replica_during_a_refill_is_no_loss`. Without the fix, its story recorded a loss. The tester's script `r-identity/5` passes, with and without its trigger.

**Cost.** One more field in the answer that a starting replica gets.
