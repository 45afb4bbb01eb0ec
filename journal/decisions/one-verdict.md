# One verdict at a start

**Problem.** Whether a disk may serve was decided in the gate's finding, in the loop that acted on it, in the wait of a damaged log, and again in a request that a damaged store sent to its fellows. Nothing stated the whole rule.

**Decision.** All evidence about a disk ends in its `Standing`. `judge` in `log/src/verdict.rs` takes the three standings and the operator's word, and says serve, refill, hold or refuse, or names a step to take first.
A damaged log and a damaged store ask the same function. The start rule itself, with its nonce and its votes, is unchanged in `gate.rs`.

Files that are another server's, or another release's, are still refused where they are read. No peer's answer could change that.

| Evidence | Outcome |
|---|---|
| Times of birth and of change, a leader or loss that two originals lack, the rehearsal of the log, unlisted packs | Gone. They served only files from before 0.4.0: see [the upgrade](an-offline-upgrade.md). |
| The tally's rename for each write, and the mark on a linked index | Kept. They catch all three replicas put back from hard links or overwritten in place. A witness could catch that only for a group that has one in reach, and only after some seconds of service. |

## Empty disks

Three empty directories were a new server, and two a restore, so volumes that were not mounted took groups that vanished afterwards (K114).

| How to know that a new server is meant | Verdict |
|---|---|
| A flag in the config, as etcd has | Whoever forgets to change it has K114 again. |
| `server init` dates the config | It keeps every documented step, but needs a threshold, and a slip within that time goes through. |
| A mark in the data directory | That directory is often chosen or mounted after `server init`, and the mark may stay under the mount point. |
| **A file beside the config that the first start removes, or else `server begin`** | Built. A file that cannot be removed does not count. One machine needs no new step, and three hosts need one. |

Two empty disks beside an original now wait for `server confirm-loss`. That adds a step to going on from one surviving disk, and saves every group from being held for a missing mount.
Beside a copy or a restored backup no word is needed, since nobody unpacks one by accident.

One replica's word is enough. The others follow its offer of a name, or see in its standing that it is recording a loss.

`Server::open` gives both words for its caller, so the simulation's wrong disks still run as before. `guildhall serve` gives neither by itself.
