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
