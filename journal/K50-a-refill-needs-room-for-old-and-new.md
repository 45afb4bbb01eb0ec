# K50: A refill needs room for the old data and the new

**Partly open.** Found by the tester of the operator's procedures, a model, with their script `operator/07`.

Three disks of 32 MiB held 18 MB. While one replica was down that was erased, and another 18 MB were written. The replica had not caught up after two minutes. Emptied, it did.

## Cause

A refill stored all that was new before it dropped anything that was old (`replica/src/driver/catch_up.rs`).

## Fix

A refill now stops at the disk's reserve, frees what the others have freed, and then goes on. It withholds every stored message of the streams that the manifest lacks. Of the other streams it reads the rest
for purges, and applies those to the stored blocks. The last checkpoint still opens, and the log can still be applied to it.

| Option | Why not |
|---|---|
| Remove the erased streams' blocks | A start reads them for retries, so a replay could commit an entry twice. And if the other two disks were then lost, they could never be refilled from this one. |
| Save a checkpoint without those streams | A new leader may still have the entries, and they would replay differently |
| Empty the replica | It would give up a copy that the others may need, and a log cannot be reset while it runs |
| Put off the streams that do not fit, and take the others first | The purge that makes room may lie behind what does not fit. This was written, and dropped before it ran. |

It costs nothing on a disk with room. On one without, what the replica's own streams have gained crosses twice.

## Tests

`a_replica_catches_up_if_what_the_others_hold_fits_its_disk`, in `crates/server/tests/server/refills.rs`: after an erasure, which was the expected failure, after a purge, and with a crash in the middle.
`operator/07` passes in all three stories, and so does its control.

## Left

A withheld slot keeps its hashes until the refill ends. If the erased streams held mostly very short messages, and the others have filled that room to the brim, the refill still does not fit. Only removing the blocks
would free it, which the table rules out. The replica catches up when it is started empty. The expected failure is `a_replica_catches_up_beside_short_messages_that_the_others_have_erased`, in `crates/server/tests/known/lagging_replicas.rs`.
