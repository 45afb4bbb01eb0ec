# K2452: a dead witness blinds its successor

**Fixed.** Found by a tester of the operator's tools, a model. The operator named a new witness because the old one had died. The new one was never sent a run, and `status` was well. After `confirm silence`, old disks served. A former witness that had once moved counted as dead too.

**Cause.** A recording gave up at the first silence. The log's list kept each witness's first addresses. And one field held the silent witness, which any other's answer cleared.

**Fix.** A silent witness only loses its own steps, and stays listed. The search of `tenure/tests/model/runs.rs` now has silences at every step. The list takes the named witness's new addresses, and `status` fails while a former witness does not answer.
The tests are `a_new_witness_is_sent_runs_although_the_former_one_is_dead_and_the_status_says_so` and `a_witness_that_has_moved_is_found_once_it_is_a_former_one`.

**Cost.** A start of all replicas still waits for a dead former witness, until `confirm silence`. Only that one can show disks from before the change.
