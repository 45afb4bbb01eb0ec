# K2140: each purge of a batch is read apart

**Fixed,** in both libraries. Found by a tester, a model.

A client reads what its purge took, so that it can purge those texts again after a loss. It did so for each purge in turn, for up to 2 s each, before it gave any receipt. So 256 could hold all later writes for 8 minutes.

A batch's ranges are now merged by stream, and share one room of 1,024 texts and one time limit. No more were kept before.

**Tests.** `a_batch_of_purges_is_read_once`, and its like in `losses.test.ts`. Both were seen to fail.
