# K780: a retraction loses its place

**Found** by the tester of the devices, a model, with the case `devices/03`. TypeScript's `retract` was overtaken by a later write. After a `leave` the text stayed.

**Cause.** It read before it took its place, as did `invite` and `passOwnership`.

**Fix.** All three take their place at the call.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `repeats.test.ts`.
