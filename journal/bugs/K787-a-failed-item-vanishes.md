# K787: a failed item vanishes

**Found** by the tester of the apps, a model, with the case `apps/06`. After 1,024 others a failed item was gone, and `retry` succeeded with nothing sent.

**Cause.** All that did not wait made way.

**Fix.** A failed item never does. With 1,024 of them `add` fails. `retry` fails if there is nothing to send.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `record::a_failed_item_outlasts_…`, and the vectors. In TypeScript, `repeats.test.ts`.
