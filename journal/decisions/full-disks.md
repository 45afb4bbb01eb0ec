# Full disks, slow names and open files

Three faults had one shape: the log needed something that a caller could use up. With a full disk
every group on a log stopped, and whatever would have freed space needed a write.

## Where room is judged

| Option | Why, or why not |
|---|---|
| In the machine, from replicated readings | Exact, but a refusal would itself be a write. |
| By the proposing replica's own disk | One small disk would refuse a third of the writes, and two full ones would not stop the third. |
| By the tightest replica | One small disk stops the server. |
| **Before the log, by the second roomiest** | That is what a quorum has. Readings are exchanged only while a replica is low, so a roomy server sends nothing. |

Only the last was built. `Full` is an unsigned problem and not a signed refusal, because a refusal is final and another
replica may take the same entry a moment later. So clients report an unknown outcome, with that as its cause.

## What enters the reserve

Checking that a removal removes something would not bound it: copies of one request race, and the check would read
circles. Instead each author has an allowance that counts every attempt, and each role in the group a floor, so that many
keys cannot shut out the owner. Many keys can still use up the plain members' quarter.

A purge can itself fill a disk: one position in each block rewrites all of history before the old files are erased.
In the reserve, erasure now runs between batches of blocks.

A refusal that depended on a request's size would let a member measure the free space, and so hidden circles. Size
only decides how many requests are in flight. A copy's size is told after the target accepts, when members are sure to
hear of it, and is compared with a rounded room.

## A small replica

Letting its log run into the end of the disk leaves it unable to apply the purge that would save it. It steps out while it
has half of its reserve. The first idea was two rules, to leave and to come back. One covers both, and an empty
disk too: would what the others hold fit here?

The reserve is only arithmetic, which another program ignores, so a low volume also holds a ballast file. At first its name
was not synced, and the test's power cut took it from one replica.

Not done: a low replica does not checkpoint early, so up to 32 MiB of each log counts twice until its next checkpoint. The
tests' 32 MiB disks are full at about 12 MB of messages.

## On real processes

Three replicas, each on a tmpfs of its own, written to by the command line in messages of 32,000 bytes. One run each.

| Case | 0.1.0 | Now |
|---|---|---|
| 32 MiB for data | Reads and the purge fail | `Full` after 389 commits; read and purged; 3 MiB used 22 s later |
| 32 MiB for sealed history | Not run | `Full` after 763 commits; the same |
| 19 MB handed to 12 MiB | Stalled; the target is still down 16 s later | `NoRoom`; the target serves, with 1 MiB used |

## Names and files

Lookups have threads of their own, and count until they return, since they cannot be cancelled. Reads from the store for
requests shared the log's pool too, and now have their own. Open files are divided in fixed shares, since a common
counter could not cover what libraries open. Only the two listeners share a count.

With a limit of 320 and 300 idle callers on each listener, 0.1.0 held all 320 descriptors. This build holds 74.
