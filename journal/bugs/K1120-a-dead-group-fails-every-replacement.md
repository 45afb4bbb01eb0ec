# K1120: a dead group fails every replacement

**Fixed in the command line. Open on the page.** Found by the tester of replaced keys, a model. A group whose server had closed for good failed every `key replace`, whatever the user did.

**Cause.** The home lists a group for good, and `group forget` only removed its file.

**Fix.** The profile remembers which groups it was told to forget. With `--all-listed`, one of those that does not take the key is named in a warning and fails nothing. It stays listed, so the home keeps trying. Excusing every group that the profile lacks was weighed: that would pass over another device's group in a short outage.

**Cost.** Each replacement still waits for that group twice, and needs the flag. One without the flag saves the group again, to be forgotten again.

**Open.** The page still names the group in its reminder after each replacement. That has no expected failure.

**Test.** `a_group_that_is_gone_holds_up_success_until_the_user_forgets_it` in `crates/guildhall/tests/cli/stolen_devices.rs`.
