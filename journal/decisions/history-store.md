# The history store: packs, not an LSM tree

## The problem

A replica keeps each stream's history as blocks of 64 commits, and each stream's state as one value
that keeps changing. Fifty million commits are 800,000 blocks and 12 GB. A checkpoint touches up to
20,000 streams at once. Purged text must then really leave the disk, about once a minute, while
checkpoints go on. That last need is unusual: most stores are content to hide a deleted value.

A file for each stream was ruled out without building it, since one checkpoint would take up to
20,000 fsyncs. Two designs were built behind the same `Store` trait:

- **Packs.** A checkpoint writes its values, sorted by key, into immutable files of at most 16 MiB,
  and then replaces a manifest. The index is in memory. Erasing rewrites the packs with dead values.
- **An LSM tree**, fjall 3.1.13, with values in the tree or in blob files. Settings were the
  defaults, except no compression (so that a marker can be searched for) and blob files that count
  as stale from the first dead byte. Erasing is a major compaction, after 65 MB of filler: fjall has
  no call to retire its journal, which holds a copy of recent values, until that is full.

Commit `a5edc38` holds both, with the benchmark that gave the next two tables:

    cargo run --release -p guildhall-store --example store_bench -- 16|4|lsm|lsm-blobs 5|50 DIRECTORY

## Measurements

Each batch has 2,000 blocks of 10 to 20 KB, spread over 20,000 streams by Zipf's law, and a few
thousand states of 300 B to 4 MiB. The writer is killed three times, and once more during an erase.
A page is 16 consecutive blocks, read one by one, on 4 threads. During an erase a small checkpoint
commits every 100 ms. The machine was a 32-core AMD EPYC VM with ext4, busy with other work (load 3
to 13). Each column is one run, and repeats of a timing differed by up to a factor of 3, so only
the large gaps and the byte counts mean much.

| 50 million commits | Packs, 16 MiB | Packs, 4 MiB | LSM | LSM with blobs |
|---|---|---|---|---|
| Million commits written a second | 0.95 | 1.54 | 0.64 | 1.05 |
| Batch, median / worst | 140 / 209 ms | 82 / 128 ms | 118 ms / 6 s | 101 / 357 ms |
| Cold page, median / p99 | 3.0 / 7.0 ms | 4.6 / 13 ms | 3.1 / 8.6 ms | 6.5 / 18 ms |
| Warm page, median | 0.20 ms | 0.27 ms | 0.34 ms | 3.2 ms |
| Cold open | 573 ms | over 1 s | 105 ms | 38 ms |
| Resident after reading | 23 MiB | 23 MiB | 104 MiB | 58 MiB |
| Disk beyond the values; files | 0.2%; 790 | 0.2%; 2,830 | 2.0%; 201 | 1.2%; 284 |
| Erase 1 block | 0.11 s, 20 MB | 0.12 s, 11 MB | 50 s, 13.6 GB | 4.8 s, 0.9 GB |
| Erase 24,019 blocks in 20 runs | 2.8 s, 1.0 GB | 5.7 s, 1.0 GB | 29 s, 12.5 GB | 5.7 s, 1.3 GB |
| Erase 98 scattered blocks | 4.2 s, 1.4 GB | 2.5 s, 0.5 GB | 37 s, 12.6 GB | 31 s, 9.0 GB |
| Worst commit during an erase | 45 ms | 42 ms | 4 s | 1 s |

| 5 million commits | Packs, 16 MiB | LSM | LSM with blobs |
|---|---|---|---|
| Million commits written a second | 1.02 | 1.11 | 1.36 |
| Batch, median / worst | 136 / 176 ms | 105 / 241 ms | 93 / 159 ms |
| Cold page, median / p99 | 2.2 / 7.8 ms | 2.4 / 37 ms | 2.3 / 36 ms |
| Warm page, median | 0.08 ms | 0.14 ms | 0.19 ms |
| Cold open | 75 ms | 9 ms | 6 ms |
| Resident after reading | 5 MiB | 127 MiB | 78 MiB |
| Disk beyond the values | 1.0% | 5.4% | 7.1% |
| Erase 1 block | 0.16 s, 20 MB | 5.6 s, 2.0 GB | 1.7 s, 0.6 GB |
| Erase 2,438 blocks in 20 runs | 0.5 s, 0.1 GB | 2.9 s, 1.4 GB | 1.4 s, 0.5 GB |
| Erase 107 scattered blocks | 3.5 s, 1.0 GB | 2.5 s, 1.3 GB | 3.4 s, 1.3 GB |
| Worst commit during an erase | 42 ms | 359 ms | 390 ms |

In every run, no kill lost an acknowledged batch or left half of one, the marker was in the files
before each erase and in none after it, and every block was right at the end. The LSM tree's
directory grew to 22 GB during an erase. The slow warm reads with blobs were not looked into, may
yield to a larger cache, and played no part in the choice.

## The choice

Packs. The tree opens faster and writes about as fast, but it pays for the whole history to erase
one block, and holds commits up for seconds meanwhile. Blob files soften that without curing it.
Erasing in fjall also rests on two calls that its documentation hides and on the filler, and it runs
its own threads on real files, so the seeded simulation could not have covered it.

Packs of 4 MiB write a third as much for scattered purges, but then opening takes over a second of
a restart's two. So 16 MiB it is.

## Decisions inside the pack store

- **The manifest names every dead value.** The usual way is that later files win, with tombstones
  for removals. Then a missing file can bring back an older value, and a tombstone must outlive
  what it covers. Here packs have no order, and one with no live value goes at once.
- **The manifest is replaced, not appended to.** A cut-off log looks just like an older one. A
  cut-off whole file fails its checksum. Hard links also keep working as a way to clone a store.
- **A pack's table comes first**, so a cut loses the values past it, not the store.
- **A failed rename may have happened.** The store writes the old manifest again before it removes
  the new packs. If the disk refuses that too, both sets of packs stay until a write succeeds.
- **A rewrite keeps a damaged value damaged**, as zeros with a wrong checksum. Dropping it would
  turn damage into absence, and stopping would let one bad bit keep purged text on disk.

## Wrong guesses and bugs

*Cold pages were expected to cost about their own size.* They came at 13,000 to 24,000 blocks a
second, against a need of 40,000, from a disk that gave over 5,000 direct reads of 240 KB a second.
The process's I/O counters showed why: 1,290 KB read for a 240 KB page. Reading neighbours one by
one set off the kernel's read-ahead, which this device allows to reach 8 MiB. `get_run` reads
adjacent blocks in one call, and brought that to 268 KB. Three runs at 50 million commits:

| Blocks a second | `get` | `get_run` |
|---|---|---|
| Cold, 4 threads | 14,600 to 15,400 | 29,600 to 32,200 |
| Cold, 16 threads | 18,100 to 23,000 | 48,200 to 60,100 |
| Warm, 4 threads | 214,000 to 281,000 | 271,000 to 298,000 |

Four threads still miss the need when nothing is cached. A quiet stream gains a block or two in
each checkpoint, so its page is spread over many packs and waits for the disk once for each.

*Opening was expected to be all disk.* Cold, it took 0.3 to 0.9 s over a dozen runs, and with
everything cached still 0.3 s, mostly in building the index. A hash map with doubling vectors for
that step cost 5 MiB more and gained nothing beyond the noise, so it was dropped.

*A bad sector* under a live value was at first passed up as an I/O error. That would have failed
every later erase, with nothing to fetch the value again. Rereading the code found it, not a test.
A device error that repeats now counts as damage.

The fault tests passed at their first run, which proves little. So 13 faults were planted, one at a
time, such as a dropped sync or a rewrite that overwrites a newer commit. The tests caught 12. The
other dropped a sync in `discard` that turned out not to be needed, and it was removed.

## What it still costs

- Each purged block costs a copy of its pack. A thousand purges scattered over old history touch
  most packs, so that one erase copies most of the store.
- Erasing needs room for one pack and a manifest, so it fails on a disk that is quite full.
- A damaged manifest or table, or a missing pack, found at open means refilling the whole store.
- Erased files are unlinked, not overwritten. What the device keeps is beyond the store's reach.
