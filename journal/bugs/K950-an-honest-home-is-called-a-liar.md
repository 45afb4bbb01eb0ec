# K950: a tail on the branch that was left calls its home a liar

**Fixed.** Found by the simulation's `Partitions`, in 5 of its first 44 seeds, just after a settlement: "record 13 conflicts with the chain already verified".

**Cause.** A tail ends with the records after its tenure's *number*. On another branch those leave out the fork, so they neither continue the reader's chain nor verify as a rival.

Sending the whole chain would cost every tail of a group that has ever had a loss that much at each handoff. So both clients now take such a part as no news and no lie, if either side has a loss. The next request names their last record, and gets the whole chain.
The cost is that a server which sends such a group's reader junk records counts as behind. Nothing of it is believed.

**Tests.** Seed 3 of `one_server_governs_after_a_partition_…` failed without it. `branches.test.ts` has the same for TypeScript.
