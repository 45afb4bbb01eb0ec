# K1301: TypeScript stored read positions unasked

**Fixed.** Found by the reviewer of the clients' fixes, a model, on real processes. The control and 0.5.0 passed.

**How it showed.** A program handled events in batches, and persisted after each batch. It was killed with a batch half full, and its next run skipped that batch for good.

**Cause.** Every update of the store took the cursors of all but the current event. Since K630's second fix a session made such updates by itself, and so did plain writes. Rust leaves the cursors out of both.

**Fix.** Those updates keep the cursors as they were last stored, with any rewind since. As in 0.5.0, `persist`, `texts`, the outbox and the save before a `Lost` move them. So does a repeat.

**Cost.** A second copy of the cursors in memory.

**Test.** `neither a session nor a write stores how far events were delivered` in `empty-losses.test.ts`, seen to fail.
