# K974: an older unban beats a later ban

**Found** by the reviewer of the clients, a model. It came with [the one record](../decisions/one-record-of-writes.md), and was never released. An outbox's repeated unban made the owner's later lost ban moot.

**Cause.** Drafts had no stamp, and so read as later.

**Fix.** They are stamped when they are added, by the wall clock if the authority's time is not known yet.

**Test.** `saved::repeats::an_outboxs_repeat_does_not_pass_…`. It was written with the fix, so only the reviewer's case was seen to fail.
TypeScript's is a story in `repeats.test.ts`, which fails when the fix is taken out.
