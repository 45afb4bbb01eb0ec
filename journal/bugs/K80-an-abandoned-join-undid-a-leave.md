# K80: an abandoned join undid a leave

**Fixed.** [Turns](../decisions/turns.md) replaced the marked salts, the five minutes and the resending. The expected failure is now one of the cases of `an_abandoned_join_does_not_undo_another_devices_join_and_leave`. What follows is from before that.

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

Both tests were seen to fail without the fix. `returns/4` passes, with and without its control.

## Another device's leave

A device that never hears of the join cannot settle it. `returns/4` showed that with a second profile for the join and the leave.

**Fix.** For 300 s after a `Leave`, the authority refuses its author's joins that may have been signed before it ([the rule](../../docs/spec/protocol.md#calls)). A deadline that was guessed
dates nothing, so both libraries mark a join's first signing in its salt. The refusal is `DeadlineTooFar`, on which clients of 0.3.0 too sign anew. Only a call that is still running does that.
The leaves follow from the stream's slots, as retries do, so no format changes and a handoff carries them. A checkpoint of 0.3.0 may not reach back to a leave, and replicas would then
differ. For those the start is found by time.

| Option | Why not |
|---|---|
| Refuse every deadline up to 300 s after the leave | Exact, but a client of 0.3.0 could not come back for three minutes |
| Only compare deadlines | A clock that is a few seconds fast defeats it. It remains the rule for unmarked joins. |
| Get the signed time before every join | Built. Every join takes a round trip more, and ten of the client's 143 tests failed. Some of those count or hold a join's requests; they were not looked into one by one. |
| Remember every leave for good | Not built. It needs a new table, and a pass over all history at an upgrade. |

**Tests.** `an_abandoned_join_does_not_undo_another_devices_join_and_leave` with clocks from 60 s slow to 400 s fast, `a_leave_outdates_earlier_joins_through_a_handoff_and_a_restart`, and
"a join that one device gave up does not undo another's leave". All three, and the script with two profiles, were seen to fail without the fix. On real processes, a leave that 0.3.0 had
committed 165 s before an upgrade still counted, which no test in the project shows, and the command line of 0.3.0 left and came back eight times in a row.

**Cost.** Within five minutes of a leave, a join takes a round trip more, or two with circles. A marked salt has 96 random bits. A restart reads up to 300 s of a stream in which someone has left, where it read 120.

**Still open.** The device's clock is over three minutes fast, and its home keeps the join until five minutes after the leave. The expected failure is
`an_abandoned_join_that_was_dated_far_ahead_does_not_undo_a_leave`. An unmarked join, such as one of 0.3.0, is caught only if its deadline is before the leave's. An authority of 0.3.0 catches none.
