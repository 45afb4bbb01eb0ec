# K2406: a server took a group before its witness had answered

**Fixed.** Found by the tester of the operator's tools (`operator7/05` and `07`), a model.

**How it showed.** A server on emptied disks, and one whose start waited for its witness, each took a handoff. The source then erased its copy.

**Cause.** A server with no group asked no witness, and neither a founding nor a handoff looked whether the start was recorded.

**Fix.** Every server asks. A founding, a mandate, an offer and a promise wait for the answer, and are `Unavailable` without it.

**Test.** `restarts::a_server_with_no_group_founds_and_takes_none_until_its_witness_has_answered`.

**Cost.** A new server takes no group until its named witness is up.
