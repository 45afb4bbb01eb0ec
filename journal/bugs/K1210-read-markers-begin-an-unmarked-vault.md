# K1210: read markers begin an unmarked vault

**Fixed.** Found by the fixer of K1118, a model, by reading. A deposit of read markers can be the first after an account is opened again. It may carry no gap, and only a vault's first deposit brings one, so the list passed for whole.

**Fix.** The home takes such a deposit as saying `Gap::Unknown`.

**Test.** The second round of `a_vault_that_follows_a_closed_one_is_not_taken_for_whole` in `crates/client/tests/client/keys.rs`. Only its first round was seen to fail.
