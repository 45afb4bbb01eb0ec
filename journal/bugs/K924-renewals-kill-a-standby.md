# K924: renewals of a group with many circles killed its standby

Found by the tester of the fixes for plain use, a model. Both servers have 512 MiB and default quotas. 56 members make 124 circles each, and the owner names a standby.
Five to eight `handoff --renew` in a row then killed one to three of the standby's replicas.

**The first guess was half of it.** [K705](K705-renewals-filled-the-memory.md) counted only what a tenure commits itself, while a standby makes a new version of every stream too.
With those counted, replicas still died in three runs of five, after 5 to 29 renewals. Once all three died again at their next start.

**The other half.** A count of live allocations by size showed 95 of 190 MiB in blocks of 8,224 bytes. Each stream's queue in the backlog was a persistent vector, which takes room for 64 runs as soon as it has one.
So a seal of 234 bytes took 9 KiB until its cut was whole.

**Fix.** A run with a commit of the authority counts towards the next checkpoint, in any copy. A queue holds pointers. Nothing stored changes.
The standby's live memory then peaked at about 125 MiB over 45 renewals, and no replica died in five runs, two of them with 10,168 circles.

**Cost.** A target's log can wait for one checkpoint after it takes a group with very many circles, as the source's does.

**Test.** `a_seal_in_each_circle_takes_little_room_and_counts_towards_a_checkpoint` in `machine/src/cuts/tests.rs`. Without the fix each circle took 9,327 bytes, and counted for none.
