# Backups from a running server

## The problem

A backup was a `tar` of a stopped replica, or snapshots of its two volumes. The first cost a restart, and a home of one replica its service. The second could fail to restore ([K206](../bugs/K206-snapshots-of-two-volumes.md)).
Neither could be checked without starting a server under the real key, and each kept purged text for good.

## What was already shared

The handoff and the refill both cut runs with `part`, hash them with `Hashed`, and fold them with `Stream::import`. They differ in who knows what is missing. A handoff's source pushes passes through the
target's log, and a refill pulls streams straight into its store. A backup is the second kind. So the refill's body moved to the crate `copy`, behind a `Source` and a `Sink`, beside the handoff's `Pass`.
The backup is its second sink, and has no copier of its own.

## Options

None but the chosen was built, so the verdicts rest on reading.

| Option | Verdict |
|---|---|
| Have a replica hard-link its packs and its log | Only on that host's own volume. It keeps purged text, cannot follow, and copies whatever is wrong with that one replica. |
| A fourth replica that does not vote | The leader would keep its log for it, and the start gate assumes three. |
| The refill, as it was, into a directory | See the three faults below. |
| The refill's copier, with cuts and a staged store | Chosen |

## Three faults of a plain refill

**It may store a purge that its checkpoint lacks.** A replica's store applies purges that come after the manifest. For a refill that is harmless, since the log brings them. A restored stream never gets
them, so it would have withheld slots with no reason, and no client would accept it. So rounds follow each other until no stream owes a purge. To make that end under steady retractions, the replica keeps the
view that it described, and recent slots come from that view's memory.

**It changes blocks in place,** so a crash leaves the old checkpoint over newly purged blocks: the same fault. Holding replacements back in memory would cost as much as the largest purge. Instead the store can stage:
packs are written, and the manifest on disk stays until one `publish`. The price is that a first backup which is cut short begins again.

**Its manifest lists everything.** The refill's content-defined deltas save the bytes, but both ends still encode and hash all groups and accounts, each second. The kept view gives a real difference. It is
kept for as long as the response that named it is open, so it needs no timer.

## Restoring on three hosts

A name drawn by `restore` would part replicas that are restored one by one. The server's old name would let an old disk join. So each checkpoint of a backup has a random name, which the
laid-out log bears. Replicas from the same checkpoint agree, others differ, and at the first start all three leave it for a new one. Groups are held in the checkpoint itself, so that does not rest on the gate.

## Following the wrong server

A scheduled backup of a server that was started on empty disks would faithfully erase everything. So a backup refuses another history, an earlier log time, a shorter stream and a stream that does not link.
It cannot see a rollback to block-level snapshots after which no stream that it holds is shorter or different: then only groups that were founded since are dropped.

## A purge that reaches a lost block

A checkpoint had to read each block that a purge touches, so a block that was lost everywhere stopped all erasure in its log. It now writes a hole there, which also removes the spoilt bytes. That needs no word
from the fellows: a repair still fills the hole if one has the block. But repairs relied on checkpoints failing meanwhile, so one now discards a copy that it asked for before the latest hole.
A block that the disk does not give at all still stops the checkpoint, since it may come back with its text.

## Figures

One run, of a debug build on a machine whose 32 cores had a load of 70 to 120, so the times are loose upper bounds. The state is that of `many-groups.toml` on six servers, with standing orders: 10,001 groups, 540,000 commits, 180 MB.

| Step | Result |
|---|---|
| First backup | 10.7 s, 6.3 s of processor time. 640 MB of memory while following. |
| A second, with nothing new | 2.5 s, and 9 kB of new files |
| `--check` | 1.9 s |
| `--follow` on an idle server | Under 2 s behind. It added 17 to 18 ms of processor time a second to each replica. |
| `restore` on one replica, until all three serve, and `server reopen` | 1.7 s, 11 s and 28.6 s. Eleven groups had no witness that answered, and took `--anyway`. |

What a backup adds to a join's p99 was not measured.

**A wrong guess.** Each run at first began by erasing every replaced value, as a replica's start does, in case the last had stopped before its erasure. The second backup above then rewrote 50 MB, since one replaced
header marks its whole pack. The checkpoint now lists the spaces that are to be erased.

Three mechanisms were taken out together: the staging, the further rounds, and the hole. The test of each failed, and no other.
