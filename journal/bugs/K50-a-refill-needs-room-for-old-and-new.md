# K50: A refill needs room for the old data and the new

**Closed.** A refill that cannot fit erases what only its own store holds, once both peers are whole. Found by the tester of the operator's procedures, a model, with their script `operator/07`.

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

## The rest

A withheld slot keeps its hashes, so erased streams of very short messages still left no room. The same held for a damaged store, which was kept aside until its refill had ended: one that took over half of its disk never came back.

Now both go as soon as a refill lacks room and both peers say that they are whole (`replica/src/discards.rs`). The last checkpoint then no longer opens, so a crash before the next leads to a refill from nothing, by the rule for a damaged store.
Withholding stays, because it needs no second peer, and a leader may be waiting for this very replica. The tests are in `crates/server/tests/server/lagging_replicas.rs`.
