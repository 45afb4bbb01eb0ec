# K2415: `server salvage` hid the loss at a server of one replica

**Fixed.** Found by the second tester of the operator's tools, a model.

**How it showed.** A salvaged witness renewed a lease that it had promised not to, and a salvaged home gave a short list of groups with no warning.

**Cause.** A lone log was stamped as the replica's own, under its old name, so its next start found no loss.

**Fix.** It is marked as a copy and takes a new name, as a restore's does.

**Test.** `disks::a_lone_log_that_is_salvaged_records_a_loss_under_a_new_name`.

**Cost.** None.
