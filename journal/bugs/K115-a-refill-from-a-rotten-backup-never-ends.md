# K115: a refill from a backup with a rotten block never ended

**Found** from a lead of the second tester of the core, a model, and reproduced in the in-process tests only.

**How it showed.** A server is restored from one backup, in which one block of history fails its checksum. The two empty replicas never catch up, so the server takes no accounts and no new groups.

**Cause.** A refill folds each stream again from all its slots, and cannot pass a hole. No replica has a copy to mend the block from.

**Fix.** A replica that has a damaged block which no fellow gives puts that stream's state in its manifest. If folding the stream then fails, the refill takes that state, fetches the blocks one by one,
and stores an empty value for the lost one. That reads as damaged, so `status` shows it on all three, and repair keeps asking for it.

A block counts as lost only if its bytes were read and are wrong. With holes for read errors too, a volume that was away would leave two replicas with no history that call themselves whole,
and the third could then give up its files on their word. Nor does a hole replace a copy that the refilled replica has.

**Cost.** Such a stream's first part crosses twice, and its state is not checked against its slots. A manifest has one more field. Damage to the state, or to a block of the
last minutes, which a start reads for retries, still keeps that copy from opening.

**Tests.** In `server/rot.rs`, `a_server_comes_back_from_a_backup_with_a_rotten_block` was the expected failure, and `a_refill_leaves_no_hole_for_a_block_that_the_disk_may_yet_give` holds the other side.
