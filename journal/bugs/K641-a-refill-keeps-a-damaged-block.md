# K641: a refill keeps failing on a block of its own

**Fixed.** Found by the simulation, in seed 13006317 at `7752d3a9` and seed 417239433 at `4bba2ad5`. The tester of the core, a model, showed it on real processes with the cases `core/10` and `core/11`.
The refill failed twice a second with "the store is damaged: a block cannot be read".

## Cause

A purge that is fetched cites an earlier slot, which the copier reads from its own store. It left a damaged block to the repair, which goes by the applied view. That took a block which only the refill knew for state, and fetched nothing. After a renewal it named a tenure that the fellows no longer had.

## Fix

The copier fetches such a block from its own source, by the manifest's tenure, and goes on. Mostly it need not, since the skeleton (K737) has what a purge is judged by. The repair keeps a key whose stream no view has yet, and mends it once the refill is installed.

The first guess was to drop what the refill has of the stream. That would not have covered a block from before the refill, and would fetch a long history again for one block.

## Tests

A seed replays only on its commit, so both stories are staged in `far_refills`: `a_refill_mends_a_block_that_it_has_stored_itself` and `a_replica_with_a_damaged_block_catches_up_over_a_renewal`. They damage the skeleton too. Neither replica served within 60 s before the fix.
