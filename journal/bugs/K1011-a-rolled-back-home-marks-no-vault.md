# K1011: a home that was rolled back whole marks no vault

**Fixed where a witness shows the rollback.** Found by the fixer of K757, a model, by reading. A restore marks the vaults, and so does a loss that the log finds at its start. If all replicas go back together, as with a reverted disk, a replacement can still miss a group and succeed.

**Cause.** `View::went_back`, which follows a witness's word, did not call `Vaults::mark_restored`. The fix is that call, under a rule of format 5. A home that has no witness cannot learn of such a rollback at all.

The test, first an expected failure, is in `crates/machine/src/accounts.rs`.
