# K789: TypeScript never renews the authority's time

**Fixed.** Found by the tester of the clients, a model: the case `devices/05`.

An idle client's clocks had gained ten minutes. `sendText` failed with `DeadlineTooFar`, and the outbox stalled.

**Cause.** A signed time was counted forward for ever, unless the machine's two clocks parted. The couriers then signed a refused item for a later deadline still.

**Fix.** A time is asked for again after 60 s, as in Rust. The couriers' part is mended with the record of writes.

**Costs.** One more round trip for a write after a quiet minute.

**Test.** "a write is saved after both of an idle user's clocks have gained ten minutes", in `patience.test.ts`.
