# K202: a member whose join went around their home is stranded by a retirement

**Outcome: closed by [cards in the stream](../decisions/cards-in-the-stream.md), and its expected failures pass.** The rest is as it was written before that.

**Partly fixed.** Found by the tester of the clients, a model, on real processes. Release 0.3.0 has it too.

**How it showed.** The first member from a home joined while it was down, or with `--direct`, and stayed away. After a retirement that home did not lead to the group.

**Cause.** The roster has only a home's key. Its card comes with a request through it, and none was made.

**Fix.** After a join that had to go direct, both libraries send an `Open` through the home, once a second for up to 5 s. That covers a restart and a brief stall.
The join does not wait for it. The end of a Rust session with no tail does, and so `guildhall join`.

The model that tested this found that a waiting `join` then saved its read position over that of a later `tail --resume`. It now saves before it waits.
`a_join_that_waits_for_its_home_does_not_put_a_later_reading_back`, in the command line's `homes.rs`, failed before.

The next tester filled the profile's disk for just that save. The position was then lost, since a save that failed forgot what it was to write. It now keeps that for the next.
`what_one_save_could_not_write_is_written_by_the_next`, in `account.rs`, failed before. A `group forget` during the wait is undone, as if the `join` had come second.

**Open.** A home that stays down for longer, unless the client still follows the group when it is back. And `--direct`. The tester's script, whose home starts once `join` has ended, still fails.
Any later use of the group through that home, before the retirement, mends it.

| Option | Why not |
|---|---|
| The client hands the card to the authority | No request has room for it, so it changes the wire. |
| Call the home also with `--direct` | The option promises to leave it out. A home that learns the group's id can read as its member. |
| Keep the card of any open trunk | Members could tell that a home has asked for a hidden circle, and this home has no trunk. |

**Tests.** `a_home_that_was_restarting_at_the_join_is_told` in `crates/server/tests/server/telling_homes.rs`, and "a join that went around a restarting home" in TypeScript's `homes.test.ts`, failed before.
`a_home_that_was_down_until_the_joiner_had_gone_is_told` and `a_home_that_the_joiner_chose_to_leave_out_is_told` are expected failures.

**Cost.** With a dead home, `join` and a Node program that joins end up to 5 s later, after up to five more calls to it.
