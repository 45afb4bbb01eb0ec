# An unfinished block is stored in pieces

**Problem.** A checkpoint rewrote each changed stream's whole unfinished block. With 300 busy channels of 30 kB messages it wrote seven times their bytes at first, and by calculation over thirty times once the blocks were half full. That [killed replicas](../bugs/K2601-long-messages-in-many-streams-kill-replicas.md).

| Option | Verdict |
|---|---|
| Only hold the writers back | It saves the process, and is built too. The disk would still do most of its work in vain. |
| Checkpoint less often | What waits is in memory. |
| Keep the pieces for good | Each byte is written once. But a page of old history would take up to 64 reads, and sealed history would have two forms for ever. Not built. |
| **Pieces until the block is full, and then the block** | Each text is written twice, and sealed history, copies and backups stay as they are. |

The block's own key holds a short list of its pieces. Without one, a lost last piece would look like a shorter block. Pieces lie in the block's space, so removal and erasure need not know of them. For that the store learnt to delete single values. A space of their own would have needed no such change, but after a crash two blocks of one stream can both have pieces.

A piece is added only if the store has exactly the slots before it, and no purge meets those. Any other case writes the block anew, as before. A lost piece costs only its own texts, since the skeleton stands in for it.

**Rolling back.** 0.7.0 would take a list for damage, and refill. So a store first gets a checkpoint of format 7, which 0.7.0 leaves alone, and only once its log has applied a command of set 3. Backups and refills store whole blocks.

**Cost.** Reading an unfinished block takes a read for each piece. A purge in one must erase every file that holds a piece of it.
