# K521: a quota bypassed the reserve

**Fixed.** `checks/deployments/test_quota.py` fills real btrfs quotas of 120 MiB. Before, the server stopped answering. Now it refuses, restarts, purges, and notices a raised quota.

`statvfs` does not show such a quota, so the first sign was a failed write of the log.

| Option | Verdict |
|---|---|
| A size in the config | The default stays wrong. |
| Probe with a large `fallocate` now and then | Many processes on one disk would fill it for a moment, and btrfs frees nothing until it commits. |
| Always keep the written ballast | Up to 128 MiB of writes at each first start, and a file in every copy of the data |
| Hold half of what is used in a nameless file, and measure the quota at the first `EDQUOT` | Chosen. It writes nothing, and a small server holds nothing. |

Only the last was built. It lies in `host`, under `Disk`, so the rules for a full disk are unchanged: they see a smaller volume. The limit is not stored, since a start finds it again as the headroom grows.

It costs up to 512 MiB of each volume, which on tmpfs is memory. While a quota is known, each look at the room walks the directories, and a probe every 10 s syncs the file system.

A snapshot keeps purged blocks, and no program can free those. `status` and the manual now say so.

## The verdict of a second reader, a model

By reading. **For the room it holds:** the blocks belong to the snapshot, which the server has no right to delete.

**For the text it holds only if the snapshots take all three replicas before the purge.** A server that starts unattended from its disks can be started from such snapshots, and will then serve the text.
It is refuted for every volume of *one* host, which is the usual snapshot: texts could be encrypted under keys that take two replicas to rebuild, and that a purge destroys. Keys in hardware that no snapshot takes would cover even all three.
The price is a key for each block, and that one surviving disk could no longer be read, which breaks another promise. It was not built.

The expected failure is `a_snapshot_of_one_replicas_volume_does_not_show_what_is_purged_later`, on a simulated disk.

**Outcome: a [stated limit](../../docs/promises.md#stated-limits),** by these arguments. Its tests stay as they are, and fail if the limit ever goes.
