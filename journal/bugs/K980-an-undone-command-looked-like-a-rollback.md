# K980: a command that was undone looked like a rollback

**Found by** the author of K740's fix, a model, by reading. It was in no release.

**How it showed.** After a command had panicked and the server had restarted, `backup` refused its directory.

**Cause.** Two fixes met. Commands are counted before they are applied, and an undoing applied its batch again without counting. The lineage so depended on where each batch began.

**Fix.** An undoing keeps the lineage.

**Test.** `failed_commands::a_command_that_panics_is_undone_and_holds_only_its_group` now takes backups.
