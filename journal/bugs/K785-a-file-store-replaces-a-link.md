# K785: a file store replaces a link

**Found** by the tester of reports from the field, a model, with the case `field5/06`. A `FileStore` at a link replaced the link, the shared file went stale, and an item landed twice.

**Cause.** Reading follows a link, and renaming does not.

**Fix.** Each update resolves the path first, even to a file that does not exist yet, and locks and stages there.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `record::a_link_and_a_new_key_…`, and `file-store.test.ts`.
