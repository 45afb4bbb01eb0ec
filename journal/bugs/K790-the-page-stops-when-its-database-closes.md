# K790: the page stops when its database closes

**Found** by the tester of reports from the field, a model, with the case `field5/04`. Once the browser had closed the page's IndexedDB connection, nothing was sent.

**Cause.** One connection was kept for good.

**Fix.** A call that meets a closed connection, or one that never opened, opens another.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** The page's `outbox.test.ts`.
