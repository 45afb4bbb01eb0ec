# K106: a replica that sat out for lack of room never trimmed

**Found by** the second tester of the core, a model, with their script 2.

**How it showed.** Three equal volumes filled. One replica left the logs to the others, and stayed out with 36 MB of log that its checkpoint covered.

**Cause.** Trims go through Raft, which a suspended replica keeps out of. And a checkpoint is due by bytes applied, of which such a replica gets no more, so it could also sit for good
on entries that counted twice: in the log, and as yet to be stored.

**Fix.** The timer trims through Raft whenever that runs and the disk works. A replica that sits out saves what it has applied. Trimming the files behind Raft's back, as the tester
suggested, was not tried: Raft would have gone on naming entries that were gone.

**Test.** `a_replica_that_sits_out_frees_its_log_and_comes_back` in `server/full_disks.rs`, seen to fail. The script passes, with and without its control.
