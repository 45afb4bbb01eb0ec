# K118: an upgrade stopped the groups of a server that is well used

**Fixed.** Found by the tester of the limits, a model, on real processes, with a control that passed.

**How it showed.** 0.3.0 held 35,000 circles in 188 MiB of 512, and took writes. After the upgrade every group's sends and joins got `Full`, while `status` exited 0. A purge did not help, nor did a handoff to a server of the same size. A group that fills most of a disk, beside any other, met the same.

**Cause.** The shares of [K52](K52-one-user-filled-the-memory.md) and [K57](K57-one-member-uses-up-the-disk.md) applied to what was already stored, and nothing showed them.

**Fix.** In memory, a replica notes once what the groups held when it first had shares, and the limit lies 3/16 of the memory above that if the usual one does not.
On the disk, a group is charged only for what it adds while room is scarce. `status` shows the footprint, names each group that is refused, and exits 3. [Limits](../../docs/reference/limits.md#groups) has the figures.

| Option | Verdict |
|---|---|
| Only fail `status` | The server would still be stopped. |
| A higher limit for all | These circles count 309 MiB, and 0.3.0 had no bound. No fixed limit covers all that it stored. |
| Go by what is held at each start | Each restart would give a greedy group more, until the process died. Chosen for the disk, where the reserve is the bound. |
| A figure in the replicated state | A new command and a new field, for a decision that is not replicated. |
| **A figure in each replica's directory** | Chosen for memory. It is a file's name, and needs no room. A replica that has lost it asks its fellows. |

**Wrong turn.** The disk's first version learnt of growth only once a second. A flood passed its share by 1.4 MB in that time, and honest removals were then put on their allowance. A replica now adds what it lets in at once.

**Tests**, both seen to fail without the fix: `crates/server/tests/server/inheritance.rs`.

**On real processes** that were told of 512 MiB, with 35,000 circles that 0.3.0 had written: without the fix both groups' joins got `Full`. With it they took joins and messages, and the
large one 3,950 more circles. `status` then exited 3. After a restart it took 550, within [the blur](K119-the-memory-share-counts-hidden-circles.md), and after another with one disk emptied, none. The replicas ended at 218 to 226 MiB.
The disk's case was run only in the test.

**Cost.** An upgraded server may hold more than a new one. After each restart, a group can take half of the disk's room that is left. `status --wait` still exits 0
beside a full group, or a member could hold up a rolling restart.
