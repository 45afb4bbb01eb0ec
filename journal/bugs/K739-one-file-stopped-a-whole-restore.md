# K739: one missing file left nothing of a backup to restore

**Found by** the tester of restores, a model: the case `restore/04`.

**Cause.** A store did not open without its manifest and every pack's table, each of which was stored once, and `restore` needed every store.

**Fix.** A backup keeps manifests, tables and state twice, and opens whatever can be read. With `--accept-damage` a log that is lost whole is restored empty. `--check` and `restore` name each damaged file, and each range of commits, group and log that is lost. Damage that costs nothing fails `--check`, and only warns in `restore`. [The decision](../decisions/a-backup-is-one-cut.md) has the options.

**What remains.** A backup of 0.5.0 has no second copies until one run of this release. Damage to its manifest or its state costs that log or group.

**Tests.** In `damaged_backups`: `damage_to_any_one_file_costs_at_most_the_full_blocks_that_it_struck`, which harms each file in 15 ways, and `a_log_that_is_lost_whole_is_named_and_the_other_is_restored`.
