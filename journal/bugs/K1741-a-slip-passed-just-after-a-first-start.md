# K1741: a change of replicas just after a first start

**Open in part.** `placing::a_change_that_is_a_slip_is_refused_…` failed in two runs of the whole suite in one process, and passed in two with a process for each test.

1. The first time, `server replicas` took a config that gave a replica's address another number. A log's founding membership has no addresses, so the check had nothing to compare. It now takes a missing address from those that the replica goes by.
2. The second time, with that fix, the slip was refused. But the last step failed: the new replica had not joined after ten minutes. That is not traced. A guess: a plan that is recorded before the first addresses is never carried out.

The test is unchanged, and is no expected failure.
