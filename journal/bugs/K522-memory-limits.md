# K522: a replica outgrew its memory limit

**Fixed from 512 MiB on**, which is now the stated least. `checks/deployments/test_limits.py` tests it. `memory.high` counts too.

Twelve groups each got up to ten messages of 50 kB a second, under a stated limit of 256 MiB. These are the three replicas' peaks of anonymous memory, from one run each of a debug build.

| Buffers | mimalloc's purge delay | MiB |
|---|---|---|
| Fixed | 1,000 ms, its default | 355 to 408 |
| Scaled | 1,000 ms | 350 to 393 |
| Scaled, with two threads | 1,000 ms | 318 to 326 |
| Fixed | 0 | 249 to 283 |
| Scaled | 100 ms | 202 to 244 |
| Scaled | 10 ms | 169 to 194 |
| Scaled | 0 | 132 to 139 |

The guess from the code, that fixed buffers were the cause, was wrong: scaling them alone gained nothing. Both now follow the memory, and a large server is unchanged. The processor's cost of a short delay was not measured.

With 36 groups and no pause, a release build still peaked at 267 to 284 MiB. Scaling the batches of blocks made that 232 to 283. `heaptrack`, on the system's allocator, showed only 114 MB in use, of which 32 were a pack being rewritten. The rest is the allocators' waste on blocks of 3 MB.
The same load peaks at 276 of 512 MiB, and at 404 of 1,024. Groups may take half of the memory besides, so 512 MiB is tight with both at once, which was not run. Nor were readers: each stream's ring keeps its fixed size.

## Full groups, long messages and readers at once

Groups filled the memory at default quotas. Then 108 members sent messages of 50 kB, 12 paged the history, and a group was handed off. One run each, on a debug build.

| The limit of 512 MiB | Outcome |
|---|---|
| Stated as `memory.high` | The resident peak was 309 MiB, and all replicas started again |
| Set by `ulimit -d` | One replica failed to allocate at about 293 MiB resident. All started again. |

**The second is open, with no test.** That limit counts address space, of which the allocator and the stacks hold some 200 MiB that is not in use. To count on less of such a limit would refuse groups that fit today. It was not tried.
