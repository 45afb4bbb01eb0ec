# Runs at a named witness

## The problem

[Ticks](signed-ticks.md) went to members' homes, beside their vouches, and were saved there within 10 s. So a server whose members had no home elsewhere had no witness, a stranger's dead home could stop a start,
and a copy of a stopped server passed for the original if that had run for under 13 s since.

## The rule

A start of all replicas has its named witness store a run before it signs anything. `crates/tenure/src/runs.rs` has the steps, and `tests/model/runs.rs` searches them with crashes, changes of witness and one copy put back.

| Question | Chosen | Not taken, by reasoning |
|---|---|---|
| What a run is | A tick: a random name, and a count that rises every 10 s | A name alone. A snapshot of a running server is in the same run as what followed it, so a rollback of days would show only to members. 0.6.0 caught that. |
| Who records | Each replica, unless a fellow has done so and run on | Only the leader. The others would have to tell from the log whether its run is from this start. |
| Compare and swap, or ask first | Ask, then store. The witness keeps three runs. | One register. It needs a rule for who may replace a run after a restore, which ticks have already. |
| A change of witness | The log lists both until each has a later run | One field and a marker at the old witness. No two servers can change those at once, and a copy from between the two steps passes. |
| Homes | They still keep ticks, and are heard for up to 2 s. None is waited for. | Sending none would leave no evidence while the witness is down. |

A server that names no witness waits for a home, as before.

## Cost

Not timed. After a start of all replicas: two calls to the witness and a commit on each side, for each replica. Then the same every 10 s. A witness keeps runs for 4,096 servers, and refuses more.

## What stays

A rollback of under 13 s within one run shows to no witness. A copy from before a server first reached any witness asks only the one that its configuration names.

## What the simulation found

`--focus Rollbacks` failed 3 of its first 10 seeds. A member's head stopped the group before the witness was back, the operator reopened it, and the witness then held it again for the same rollback.
A reopening now waits for the start's record too, unless the operator risks a fork.

On real processes, the case `limits/03` passes with and without its control once its server names a witness of one replica. Its snapshot is from before the first tick, so the loss is dated 1970. Unchanged, with no witness, it needs [jumps](jumps.md).
