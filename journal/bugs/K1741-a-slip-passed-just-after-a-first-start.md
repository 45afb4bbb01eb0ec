# K1741: a renumbered config is sometimes taken

**Open.** `server replicas` should refuse a config that gives a replica's address another number. `placing::a_change_that_is_a_slip_is_refused_…` failed in two runs of the whole suite in one process, and passed in two runs with a process for each test.

**A guess that did not mend it.** A log's founding membership has no addresses, so the check had nothing to compare. It now takes a missing address from those that the replica goes by, and the test still failed. The cause is not traced.

The test is unchanged, and is no expected failure.
