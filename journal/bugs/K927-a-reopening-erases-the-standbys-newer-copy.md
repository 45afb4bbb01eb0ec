# K927: a reopening from a backup erases the standby's newer copy

**Open.** Found by the tester of the fixes for one history, a model. After a restore, `server reopen` advises `group reopen`. That goes on from the backup with no word that the live standby has more, and the standby erases its copy within 8 s. Release 0.5.0 does the same.

**Cause, by reading.** `erase_if_dismissed` in `machine/src/standby.rs` takes the end of the appointment by a loss for a dismissal.

**A possible fix,** not yet tried. Keep that copy as stopped until `server drop`. Have `group reopen` refuse without `--server` while there is a standby, and advise `rescue`. The expected failure is in `crates/server/tests/known/late_losses.rs`.
