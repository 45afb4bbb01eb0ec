# K330: A purged name stayed on a refilled replica, and in a backup

**Fixed.** It was never released. A tester, a model, found it by reading [hashed names](../decisions/hashed-names.md) beside the copier, and showed it in two tests.

**How it showed.** A name is stored in a roster. It is purged while one replica is down, or between two runs of `backup`, and 128 KiB more are written to that stream. The refill or the backup then
strips the slot, but the name stays in its files, in a replaced row. No reader was shown it. It went only when the table next happened to be written whole, which in a large, settled group is never.

**Cause.** A checkpoint wrote a stream's rows whole if the stream had a name's purge *pending*. The copier stores long runs of blocks by itself, and then forgets what was pending. The first tests
wiped the replica's disk, so it had no old rows.

**Fix.** The checkpoint compares the two states that it already has: was a name in the stored one, in use or former, that is now neither? That holds however the new state came about, and costs only what differs.
A topic that is purged while in use no longer has the roster written again.

**Tests.** `a_name_that_is_purged_while_a_replica_is_down_leaves_it_with_its_refill` and `a_name_that_is_purged_between_two_backups_leaves_the_backup`, in the server's `names.rs`.
