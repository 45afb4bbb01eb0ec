# K748: retention stops at a lost block

**Fixed.** Found by the testers of the core and of restores, both models, with the cases `core/08` and `restore/05`. No message of the stream expired any more.

Both searches, for the oldest message and for the last one that is due, failed at a block that they could not read.

They now read the block's skeleton (K737), which has each slot's time, and count a lost text as a message. So an expiry also mends the block. Where there is no skeleton they go by the first slot after the block, which is no older than any in it.
To step over the block was not enough: with no message after it, its bytes would have stayed. A block that the disk only withholds still fails the search, and `status` says so.

The test is `last_disks::retention_goes_on_past_a_block_that_no_replica_has`, with and without a skeleton. It failed with the text on all three disks.
