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

## Under `ulimit -d`: fixed

That limit counts what is set aside for writing, whether used or not. mimalloc reserves arenas of 128 MiB, and a page of 4 MiB for each thread and size of large block. Each thread's stack counts for 2 MiB.

The load was 22,500 circles, 144 members who sent 50 kB as fast as they could, and 12 audits, at 512 MiB. One run each, on a busy machine.

| Option | Cores | Outcome |
|---|---|---|
| None, with 25,300 circles | 32 | Two replicas died at about 180 MiB resident, before any message was saved |
| None | 4 | Two died after 221 messages |
| Arenas of 32 MiB | 4 | Two died after 208 |
| Arenas and pages committed on demand | 4 | Two died after 884. What is freed stays counted. |
| No arenas, and pages committed on demand | 4 | One died after 10,358, at about 345 MiB resident |
| Count on three quarters of the limit | | Dropped: it lowers the default quotas that the manual states |
| **No arenas, pages on demand, and a core for each 256 MiB** | 2 | None died in 330 s, with 14,106 messages. The peak was 459 MiB of the limit. |

The last applies under a limit on data of less than 4 GiB. Setting it at the top of `main` did nothing, since Rust has allocated by then.

**Cost.** Such a process uses fewer cores, and calls the system for each page. That was not timed. No other process changes.

**Test.** `a_replica_leaves_three_quarters_of_the_limit_for_what_is_in_use`. Without the fix 229 MiB counted while 10 were in use. `ulimit -v` counts even what cannot be written, and was not tried.
