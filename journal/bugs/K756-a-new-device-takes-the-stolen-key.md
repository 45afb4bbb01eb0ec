# K756: a new device with no home replaces a key by the stolen one

**Fixed.** Found by the tester of limits, a model (the case `limits/12`). `key replace` says that the key is replaced, and both devices then hold the same one.

**Cause.** It knows no group, so it asks nobody and picks number 1 again. A group that refuses the key is not saved.

**Fix.** A group that refuses the key is saved, so the replacement asks it for its number. A profile that was restored with no home never reports success without `--all-listed`, and not with it either unless some group or home has given a number. See [the decision](../decisions/whole-list-of-groups.md).

**Test.** `a_new_device_with_no_home_does_not_take_the_stolen_key_for_a_new_one` in `crates/guildhall/tests/cli/stolen_devices.rs`. The case passes.
