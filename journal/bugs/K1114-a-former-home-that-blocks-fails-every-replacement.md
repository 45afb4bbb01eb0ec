# K1114: a former home that blocks fails every replacement

**Fixed.** Found by the tester of replaced keys, a model. After a blocked user had moved on, `key replace` exited 8 for good, also with `--all-listed`.

**Cause.** The former home takes the certificate and shows its list, but refuses to have that rewritten, which counted as a failure.

**Fix.** In both clients that refusal counts only at the user's present home.

**Cost.** That home has refused notes, so its vault stays marked, and each replacement needs `--all-listed` while the block lasts. A device that is still there does join groups which no home lists.

**Test.** `a_former_home_that_has_blocked_the_user_holds_up_no_replacement_of_all` in `crates/guildhall/tests/cli/stolen_devices.rs`. The change in TypeScript has no test of its own.
