# K441: one who became the owner after the backup cannot keep the reopened group

**Fixed**, by the mend below. The test is in `crates/server/tests/server/stranded.rs`. Its group has no witness, so the order waits for the operator, as any does.

Ownership passes, the server is restored from an earlier backup, and it is reopened while no witness that knows better answers. The new owner's branch wins, but no copy fits it.
She cannot [overrule it](../decisions/overruling-a-branch.md), since the reopened branch takes only its own owner's order. Once the server is shown her branch, it stops the group for everyone.
The way out is to restore the earlier backup again, which loses what was written after the reopening.

The mend: her order carries the records of her branch from the fork on. A chain whose own records since then are all weak verifies them, and takes their owner and provisions.
A list of only the changes of owner would not do, since a former owner could replay one. It would also move a reader who holds just the start of her branch. Records would then nest, so it needs a bound.
