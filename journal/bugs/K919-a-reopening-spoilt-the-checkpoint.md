# K919: a reopening spoilt the checkpoint of all three replicas

Found by the tester who checks a record, a model. A group had one failed handoff, was rescued elsewhere, and was being handed back when that server was lost. The owner reopened the old server's stopped copy.
All worked until the next restart. Then no replica started: "a part of the checkpoint is missing".

**Cause.** A tenure's table is named by its number and the attempt that it arrived with. The reopened copy got both of the unfinished one that it replaced.
A checkpoint judged twice whether they were the same copy. By where their streams lie they were not, so it removed the table. By those names they were, so it then wrote only the difference.

**Fix.** One comparison, of both, decides the removal and the difference. Giving the reopened copy another name was the other option, but a log of 0.5.0 would then still replay into the fault.
A checkpoint that 0.5.0 has already spoilt is not mended.

**Test.** `a_copy_that_takes_the_names_of_another_is_stored_whole` in `replica/src/driver/tests.rs`, which failed with those words.
