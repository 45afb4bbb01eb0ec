# K1255: a program that ended on its receipt forgot a lost ban

**Fixed** in both libraries. Found in TypeScript by the tester of the homes, a model. Rust had it too.

**Cause.** A plain write was stored before it left, but its receipt only at the next save. A write with no known place is never taken for lost.

**Fix.** The record is stored again before the receipt is handed over. A store that fails does not hold it back.

**Cost.** One more update of the store for each request of plain writes, not timed.

**Tests.** `a_program_that_ends_on_its_receipt_still_repeats_a_lost_ban` and its twin in `lost-endings.test.ts`, both seen to fail.
