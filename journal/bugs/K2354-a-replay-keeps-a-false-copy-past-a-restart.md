# K2354: a replay keeps a false copy past a restart

**[Fixed](#the-fix).** Found by the simulation, in one of 10,000 seeds. An honest replica stops itself, and must be refilled. No client got a wrong answer in that run.

A handoff's source sends a run that does not fold, so the target drops its copy. Then most of the target's replicas crash. One has a checkpoint from after that run, and the others replay it.

A replay [defers](../../crates/replica/src/driver/deferred.rs) the runs of an unpromised copy, so on those replicas the copy is still there when `Command::Restarted` is applied. That command reads every group, for `time`, `until` and `arrivals`, and `Deferred::apply_before` does not know it. So the replicas store different rows. Once they compare, the outvoted one stops, and that may be the one that folded.

The row decides where streams jump, and `until` covers the times of a copy's commits. So an honest source whose clock is ahead may do the same, and replicas might disagree on a jump. Neither was tried.

| Option | Outcome |
|---|---|
| Fold what is deferred before `Restarted` | One line, and the seed passes. It was left out: a copy that has ended all replicas would be folded at their next start, which is what deferring prevents. |
| Have `Restarted` read no unfinished copy | Not built. `arrivals` needs another source, such as the offers. |

The first guess was that a refill had lost something. Printing each row of the digests showed that only this one differed.

The expected failure is `replicas_agree_after_a_crash_that_follows_a_false_copy`.

## The fix

The second option was built, under `Rule::RestartsReadNoCopies`. `arrivals` takes each offer whose tenure has not begun, and a chain that names a standby stands for a standby's first copy. The test is the former expected failure.

It costs a needless jump when a handoff succeeds whose earlier attempt was abandoned before a restart.
