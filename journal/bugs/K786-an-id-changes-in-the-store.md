# K786: an id changes in the store

**Found** by the tester of the devices, a model, with the case `devices/11`. A TypeScript id with half an emoji landed twice.

**Cause.** The store gave back U+FFFD in its place.

**Fix.** `add` refuses it. Converting it would make different ids equal, and drop the second item unsaid.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `repeats.test.ts`.
