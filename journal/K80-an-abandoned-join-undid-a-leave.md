# K80: an abandoned join undid a leave

**Found by** the tester of what clients are told, a model (the tester's script `returns/4`).

**How it showed.** A `join` exited 3. The user joined again and left. The first join, still on its way from the home, then landed.

**Cause.** Each call signed a new join and forgot the one before, which stayed good for two minutes.

**Fix.** Both clients note each join before it is sent, and forget it at its final verdict. Those that are left are submitted after the next join, and before a leave.
The authority then refuses them as `AlreadyMember`, and keeps that refusal. The command line notes them in the profile, so Ctrl-C and a kill are covered.

| Option | Why not |
|---|---|
| Send the same bytes again | The next join may be by another invite, or under another name |
| Keep them in `GroupState` | It is stored only after the call, and not at all after a first join that failed |
| The authority refuses a join that was signed before a leave | Only the deadline dates an entry, and a first join's is a guess by the user's clock |

**Tests.** `an_abandoned_join_does_not_undo_a_leave` in `crates/client/tests/client/unanswered.rs`, and "a join that was given up does not undo a leave" in `homes.test.ts`.

**Cost.** The command line writes and removes one small file for each join. A join or leave after an unanswered join takes one more request.

**Still open.** A device that never hears of the join cannot settle it: `an_abandoned_join_does_not_undo_another_devices_join_and_leave` is an expected failure.
A restart is such a device too, for the TypeScript client and for a Rust application with no `JoinLog` of its own.

Both tests were seen to fail without the fix. `returns/4` passes, with and without its control.
