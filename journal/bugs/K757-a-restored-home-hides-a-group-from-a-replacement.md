# K757: a replacement misses a group that a restored home has forgotten

**Fixed.** Found by the tester of the page, a model. It reports success, and the old key still writes there. The command line does the same.

**Cause.** Nothing tells a client that the list in its vault is not whole.

**Fix.** A home that has gone back marks every vault. A replacement then fails, and says how to check the list, until the user vouches for it. Meanwhile the home offers the new certificate to every group that it knows or comes to know.
An account that was lost whole is marked by the device that opens it again. The page lists its groups at each visit, and keeps the warning across reloads. See [the decision](../decisions/whole-list-of-groups.md).

**Tests.** `a_replacement_reaches_a_group_that_a_restored_home_has_forgotten` and `an_account_that_was_lost_and_opened_again_is_not_taken_for_whole` in `crates/guildhall/tests/cli/stolen_devices.rs`, and the last of `web/test/keys.test.ts`, in Chromium.
Two tests in `cli/keys.rs` had asserted success at a restored home, which is this bug. They now give `--all-listed`.

**What stays.** Vaults are marked by a restore, and by a loss that the log finds at its start. A rollback of all replicas that only a witness shows does not mark them yet.
