# K2405: learners that were ahead of a rollback gave false receipts

**Fixed.** Found by the tester of one server's core (`core7/03`), a model.

**How it showed.** The voters went back to a snapshot while their learners were cut off. The learners then applied the voters' entries on top of the lost ones, and signed receipts for commits that no voter had.

**Cause.** Raft assumes that what a replica has committed is in every later leader's log, and nothing checked it. Both starts from the snapshot also reached the same terms, so the entries could not even be told apart. And three learners of six replicas were no minority for the digests.

**Fix.** A restart lands on one of 2²⁴ terms. Each request of a leader is compared with what was committed here, and the replica stops at the first contradiction (`log/src/cut_off.rs`). Where the leader has trimmed those entries, the refill compares the two lineages. So does a fellow, if the digests stop it first, which the simulation found. It stays stopped, and has a fellow hold the groups, once. Digests are compared only with voters.

**Test.** `divergence::learners_that_are_ahead_of_a_rollback_sign_nothing_and_have_the_groups_held_once`.

**Cost.** Terms are large numbers. The loss is dated from the beginning, since nothing says where the histories parted. A learner that was itself restarted knows only its checkpoint to be committed, so it drops later entries without having applied them, and shows nothing.
