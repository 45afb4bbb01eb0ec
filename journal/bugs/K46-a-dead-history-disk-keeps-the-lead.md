# K46: a replica whose history disk had died or hung kept its duties

**Found by** the tester of other systems' known faults, a model, with their scripts `field/1` and `field/6`.

**How it showed.** With errors or a hang under the leader's `sealed_directory`, nothing expired, no group could leave, and a third of reads waited for good. `/health` said 200.

**Cause.** Only the write-ahead log was watched. Retention and handoffs run at the leader alone, and need its store.

**Fix.** One rule, in `replica/src/yielding.rs`: an unfit replica yields while a fellow says that it is fit.
- A disk *fails* if a checkpoint does, or a damaged value cannot be stored and read back. Without the read back, a disk that takes writes and gives nothing would be called mended each second.
- It *hangs* if one call to a store's files outlasts two looks. Calls are numbered at the disk, not at the store, whose rewrites may rightly take minutes. That needs no clock.
- A failing replica gives up its trunks and the lead. A hung one also refuses every request and fails the reads that wait, since its threads may all be stuck.
- Suspending the log, as the tester advised, was not tried: a volume that all three share would have stopped the server.

**A wrong first version** let a replica call itself fit until it had found its own hang. With all three hung, the first to notice stepped down for nothing. A replica now stops
saying that it is fit one look before it would yield.

**Cost.** A lock around each call to a store's files; not measured. One call of over 2 to 3 s, such as a very slow sync, takes a replica out of service until it returns, and it
is not handed its logs back for 30 s. A disk that nothing touches is not found to be dead.

**Tests.** `server/sick_disks.rs`, with a disk that dies, one that only cannot be read, and one that hangs (`harness/hang.rs`). With yielding switched off, four of its five fail. The fifth,
`disks_that_hang_at_all_three_take_none_of_them_out`, failed on the wrong first version. The two expected failures became its first two, with 20 s where they allowed 120 s or more.
Both scripts pass with and without their controls. The seeded simulation does not have these faults.

**The fix caused a bug**, which the tester of the fixes of unfit replicas, a model, found. With reads of 3.2 s at all three, each replica gave a read up just before it returned, to a fellow that
seemed fit because nothing had touched its disk. History could not be read, and a handoff never ended. A replica now does not call itself fit for a minute after a hang, so the last one keeps
its work. The tester's script then read the history in 10 s, with two yields. `disks_that_are_all_slow_do_not_pass_a_read_round_for_ever` failed before. The cost: a disk that hangs within a
minute of both fellows' hangs keeps its duties for the rest of that minute. A timed read of the fellow's own disk was not tried, since its cache would answer.
