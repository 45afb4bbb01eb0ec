# K1111: a reopened account passes for whole

**Fixed in the command line.** Found by the tester of replaced keys, a model. After `unregister` and `register`, `key replace` exited 0, and the phone wrote on in a group that only it had joined.

**Cause.** Closing an account drops its vault, and the next one began with no mark.

**Fix.** A profile that closes its account notes that it may lack groups, so its next vault is marked. The first try noted that before the request: a refused `unregister` then marked the next home's vault, and a test caught it. For the libraries see K1118, which is open.

**Cost.** One replacement after `unregister` needs `--all-listed`.

**Test.** `an_account_that_one_device_closed_and_opened_again_is_not_taken_for_whole` in `crates/guildhall/tests/cli/stolen_devices.rs`.
