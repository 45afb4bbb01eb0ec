# The tree over commit ids, and how it is stored

**Problem.** Every commit id covers the root of the tree over all earlier ids, and every reader
recomputes it for every commit. In a rush of 2,500 joins/s with 1,250 tails open, that is about
3 million roots a second. The disk budget is 160 bytes a commit, and a bare slot already takes 142.

**Options for the root** (hash counts are arithmetic, not timings)

| Root | Hashes for each append at 10 million commits |
|---|---|
| RFC 6962, as `tlog_tiles` has it: peaks folded from the right | 1 + one for each peak: about 13 |
| Peaks folded from the left, each prefix kept | 2 |

The right fold changes at its innermost term on every append, so nothing can be kept. The left fold
changes only at its end. We took it, and so could not use `tlog_tiles`.

It also left one kind of proof. A page's opening, its closing, a resume's descent and a light
tail's skip are all "the whole subtrees that fill this range", checked by `Frontier::filled`.

**Options for storage**

| | Bytes a commit | Cost |
|---|---|---|
| Every id, and tiles above them | about 36 | over the budget |
| Tiles from level 6 up | about 1 | a second kind of value, with partial tiles at every level |
| No tree: each block of 64 holds its opening peaks and its own root | about 9 | a closing reads one block for each high node |

We took the last. A node that ends in a block is that block's root folded with its last opening
peaks, so a block is the only thing that is stored, copied, purged or repaired. High nodes are
cached, and the low ones are recomputed from one block.

**The state maps.** `jmt` is built round a versioned node store behind a reader trait. A view here
must be a pointer copy with nothing to prune, so the map is a small binary trie of `Arc`s with the
same shape. One proof format, a pruned trie in pre-order, serves presence, absence and ranges.
