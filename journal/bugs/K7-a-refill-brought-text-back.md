# K7: a refill brought purged text back for good

**Found by** the tester of the core, a model, with the script `log/1`. A replica that was refilled for over 10 s served a purged message, and kept it in a sealed pack.

**Cause.** A refill and the machine that it will replace both store blocks, under the same keys. The refill stored a block with the message withheld, and
forgot the purge. The machine's own checkpoint, of its old view, then put the block as it had it. The lock between them ordered the two
writes, and did not say which was newer.

**Fix.** A stored block only grows and withholds more. `Archive::save_blocks` merges what it is about to put with what the store has, so the order of the writers no longer
matters. If the stored block cannot be read, a checkpoint fails until it is repaired. A refill replaces it, since nothing here is newer, and nobody would repair a block that no view counts.

**Options.**

| Option | Why not |
|---|---|
| Never replace a stored full block, and apply pending purges to it | A second try of a refill fetches slots that are already withheld, with no purge pending, and must replace the first try's. |
| Let a checkpoint spoil the running refill | With retention a checkpoint is always due, so a long refill would never end. |
| Take a checkpoint before each refill | The machine can still apply entries and save them meanwhile, and a full disk would then bar the refill. |

**Cost.** A look in the store's index for each block that is saved. A block is read only if the store has it already.

**What the fix does not do.** A replica that 0.3.0 left with such text keeps it. Replacing it with an empty one, from peers that do not have the text, removes it.

**Test.** `server/refills.rs`, `a_checkpoint_of_the_old_state_during_a_refill_brings_no_purged_text_back`. Without the merge the message is served.

**The script** failed at `2f16cb8`, and passes with and without its control.
