# K2404: a replica that ran on waived the witness

**Fixed.** Found by three testers (`core7/02` and `14`, `operator7/02`), who were models.

**How it showed.** Two voters went back to a snapshot of a clean stop while a third replica ran on. They asked no witness and made no jump, so one position had two receipts. So it had if the witness had not recorded the start after the snapshot.

**Cause.** Two exemptions. A config that named a witness spared the jump after a clean stop. And any fellow's word that it had started ended the wait, however old that start was.

**Fix.** Both are gone. Every start of enough voters jumps. A replica has started only if the witness has a run from after the last restart of each of its logs (`authority/src/starts.rs`). That holds for one that ran on too, and it catches up before it answers a fellow. [The decision](../decisions/one-start-rule.md) has the options.

**Test.** `restarts::a_replica_that_has_run_on_waits_for_the_witness_…`, with a voter and a learner, and the witness up and down. `jumps::only_a_stop_of_all_makes_a_jump_…` had required that a clean stop make none.

**Cost.** A server with a witness uses up its streams' jumps as one without does. A fellow that still runs 0.7.0 gives its word as before.
