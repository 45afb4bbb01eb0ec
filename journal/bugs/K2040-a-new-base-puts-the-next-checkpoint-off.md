# K2040: a new base puts the next checkpoint off

**Problem.** A checkpoint is due after 32 MiB of log, or four times the state that the last one wrote. That counted a roster's new base and its names, in both copies.
With ten million members they take 3.3 GB, so the next checkpoint was 13 GB of log away. Until then every block stayed in memory, and a start would have replayed it all. Found by reading, and not staged at that size.

**Mended.** The base and the names of a roster with over 4,096 rows are not counted. A base is written only once the changes outweigh the last, so it needs no second rule to pay for it.
`costs/rosters.rs` holds the count to that. See [the compact roster](../decisions/a-compact-roster.md).
