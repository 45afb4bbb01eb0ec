# K781: an earlier name undoes a later one

**Found** by the tester of the devices, a model, with the case `devices/04`. After `WrongTurn`, an earlier change of name landed behind a later one.

**Cause.** It was written again at the back of the queue, as was a purge across a loss.

**Fix.** Both keep their place until they are settled, and nothing behind them leaves meanwhile.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `record::a_change_of_name_that_loses_its_turn_…`. In TypeScript, `repeats.test.ts`.
