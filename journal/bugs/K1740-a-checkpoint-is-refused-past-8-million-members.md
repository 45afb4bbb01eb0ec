# K1740: a checkpoint is refused past 8.2 million members

**Problem.** A table's base was one value of the store, which takes none over 1 GiB. A member's row has 131 bytes, so a growing group met the limit at its first
new base past 8.2 million. From then on no checkpoint succeeded, the log was never cut, and nothing was erased. The root table, with a home's accounts and vaults, had the same limit.

| Option | Verdict |
|---|---|
| Raise the limit | Lengths are 32 bits, so it ends at 32 million members. One spoilt sector then costs gigabytes to read again. Not built. |
| Cut the encoded bytes, and join them at a load | No caller changes. But it needs a mark for "continued", and a second copy of the whole, and one thread decodes it. Not built. |
| **Cut between rows, so that each part decodes as a change** | Built. Loading is as it was, since it already folded a list of changes, in parallel. |

Nothing stores where the base ends. A part ends with the row that brings it to 4 MiB, so the base is the values up to the first shorter one.
An earlier release's large base is thus taken together with its first change, which only moves the next rewrite a little.

**Shown** once, on the real store, with 100,000 rows of 13.1 kB, the size of ten million members: as one value "a value is larger than 1 GiB", and as 313 parts saved and loaded whole.
The tests in `checkpoint/parts.rs` and `table.rs` keep the bound on a value, with 14 MB. A server with ten million members has not been run on it, and its start was not timed.
