# K2602: a new tenure rewrote the whole roster

**Fixed.** Found by the tester of limits, a model, with `limits7/04` and `05`. A renewal, which copies nothing, wrote 314 MiB for each million members on every replica at once, and filled disks that had 43 MiB above their reserve. A handoff to a standby, a rescue and a reopening did the same.

**Cause.** A checkpoint built only on a group with the same tenure and arrival, although the streams' tables stay where they are.

**Fix.** Streams now build on whichever copy stored them, and only the tenure's own small table is new. A large roster gets files of its own, or erasing the old key would copy up to 32 MiB of it.

**The same elsewhere.** A table was also written anew once its changes outweighed it, and after damage, without asking for room. Both now wait until there is room above the reserve. Meanwhile checkpoints add their changes, so erasure goes on.

| One run each | 0.7.0, by the tester | Now |
|---|---|---|
| A standby's replica writes, for a handoff of 500,000 members | 158 MiB | 1 MiB |
| A renewal of two million, with 43 MiB of room | Checkpoints fail, and another group gets `Full` | Nothing fails |

**Cost.** On a disk that stays short of room a table's changes pile up, which slows a start. Data of formats before 6 is still rewritten at once, since nothing can build on it.

**Tests.** The last two of `replica/src/costs/rosters.rs`.
