# K737: a lost block takes sound ones with it

**Fixed**, for every block that 0.6.0 has once read whole. Found by the testers of the core and of restores, both models, with the cases `core/05` and `restore/03`. One byte in block 7 made blocks 0 to 6 unreadable, and shut out all who were last seen there.

## Cause

A tree node was read only from the block in which it ends. A page also needs the purges that its slots name, and a join the last seal, wherever those lie.

## Fix

Each block is stored with its *skeleton*, in another file: the block with its messages withheld. Where the block is lost, the skeleton gives all of those. The reopening then lists the lost texts as `Missing`, so the skeleton is a whole block again, and pages, audits, backups and handoffs work. No reader meets an error. See [the decision](../decisions/what-a-last-disk-lacks.md).

A replica adds skeletons to older blocks at its first start, or else at its next check. A backup does so at its next run.

## What remains

A block that was damaged before it had a skeleton, as in a backup of 0.5.0, or whose skeleton is lost too, still has the old effect. Its hashes exist nowhere, so no proof across it can be made. The next block's opening does not help: it has the left siblings, and proofs from earlier positions need the right ones.
Readers are then still told to try again later: see K985.

## Test

`last_disks::a_damaged_block_costs_only_its_own_texts`, for blocks 0, 3, 7 and 8, with a member last seen before the block and one within it. It failed with `Unavailable`.
