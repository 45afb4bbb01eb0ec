# K1256: a restore from another line left lost messages untold

**Fixed** in both libraries. Found by the tester of the record, a model, with `tail --resume --light`.

**Cause.** A snapshot outside a session set the cursor back to the new numbering's loss slot. The hole before that slot then lay behind the cursor, and the next session took it for told.

**Fix.** The cursor goes to the lower of that index's old and new positions. It resumes at the same commit.

**Test.** `a_cursor_that_went_back_outside_a_session_…` in `whole/lost_stays.rs`, seen to fail. TypeScript has the same change, and no test of its own.
