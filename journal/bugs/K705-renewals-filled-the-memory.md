# K705: renewals of a group with many circles killed replicas

Found by the tester who followed up leads, a model (the case `leads/06`). With 8,000 circles and 512 MiB, some 40 renewals did it, and so did repeated kicks.

**Cause.** There were three. Each renewal added a seal to every circle's last block, which stays in memory until it is full. Each made a new version of every stream, while
checkpoints and readers still held earlier ones. And a checkpoint that a renewal overtook freed nothing, since it looked for its streams under the old tenure.

**Fix.** A checkpoint stores a circle's last block once the authority has put 512 bytes in it. The log waits for the checkpoint after a command of that size.
Saved streams are found by their place in the store. [The decision](../decisions/cost-by-commits.md) has what failed on the way.

The case's second story, with kicks, then died in a new way. Checkpoints had become frequent, and a list had a row for each stream that each of them wrote: 100 MB after 5,568 kicks. It now has each stream once.
That story made 10,880 kicks and peaked at 225 MiB, and 10,540 circles took 45 renewals within 320 MiB. No test bounds that list.

**Test.** `renewals_and_new_keys_take_no_room_that_stays` in `bounded/caused_commits.rs`. Without the fix, 853 kB of circles became 3,157.
