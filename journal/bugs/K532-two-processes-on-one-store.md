# K532: two processes on one store lost, doubled and reordered messages

**Fixed**, before any release had a store. Each row has a test in each library that it concerns.

| Fault | Cause | Now |
|---|---|---|
| Node's `FileStore` lost updates: of 110 that two writers had confirmed, 104 were there. | No lock, and one staged file for all | See below. |
| A process that slept while another used 1,024 ids sent an old item again. Its new items went ahead of those that waited, and their ids made way first. | A merge could not tell an item that had made way from one that was never stored. | It knows what the store had last. The first kind is dropped, and the second is numbered behind the store's. |
| A message overtook the one before it, 4 times in 1,519 under SIGKILL. | A batch left out an item that another process had signed, and sent the rest. | It stops at that item. |
| Rust reported an item as `Lost`, though the store had its entry. | A process took the other's items into memory, but not its kept commits. | It takes both, as TypeScript did. |
| Rust left an item unsent whose process had ended, until the next `add` or reconnection. | A merge did not wake the outbox. | It does, as in TypeScript. |
| Rust replaced another group's stored state, with its outbox. | Nothing compared the ids. | The update fails, as in TypeScript. |

Only the third needed real processes to be found.

| A file store without `flock` | Verdict |
|---|---|
| A lock file that goes stale | A paused holder wakes and writes, and each crash costs the timeout. |
| A process id, or an abstract socket, as the lock | Neither crosses containers that share a volume. |
| Each writer removes the others' staged files before it reads | Chosen. The rename is the commit, and a loser's fails. No crash or pause holds anyone up. Writers that collide start over after a random pause: four at once took 5 s for 200 updates, on a loaded machine. |

The first two were only reasoned.
