# K784: a new key drops the store

**Found** by the tester of the devices, a model, with the case `devices/10`. The groups that `replacement` returned stored nothing, so an item landed twice.

**Cause.** They were mere copies.

**Fix.** They take over the store and the outbox, which sends once the key is announced. The old group's outbox stops. My first fix left waiting items unsent until the outbox was next used.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `record::a_link_and_a_new_key_…` and `what_waits_when_a_key_is_replaced_…`. In TypeScript, `repeats.test.ts`.
