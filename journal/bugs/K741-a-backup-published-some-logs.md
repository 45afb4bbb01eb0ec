# K741: a refused or interrupted backup had published some logs

**Found by** two testers of the operator's tools, both models: the cases `backup/02` and `restore/07`. Restored, the mixture had lost a block, or listed one that did not hold.

**Cause.** Each log's follower published by itself.

**Fix.** All logs stage, and one rename of the file `manifests` publishes them all. [The decision](../decisions/a-backup-is-one-cut.md) has the options.
The cuts can still fall between two logs that a user's block is passing through, so `restore` gives every log the rulings on users that the first has. That also mends mixtures that 0.5.0 left.

**Cost.** No log is backed up while one cannot be read from the server.

**Tests.** In `whole_backups`: `a_run_that_is_cut_short_at_any_write_publishes_all_logs_or_none`, which failed at write 20, and `a_restored_server_blocks_just_those_that_it_lists`.
