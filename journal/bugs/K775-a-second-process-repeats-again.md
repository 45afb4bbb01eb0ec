# K775: a second process repeats again

**Found** by the tester of the apps, a model, with the case `apps/03`. A second TypeScript process listed and repeated what the first had repeated and stored.

**Cause.** The merge only added, and a repeat had another salt than its original.

**Fix.** A repeat is the same item, and a merge unites its places.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `repeats.test.ts` and `writers.test.ts`.
