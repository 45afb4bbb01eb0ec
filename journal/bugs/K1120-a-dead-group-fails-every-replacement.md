# K1120: a dead group fails every replacement

**Fixed.** Found by the tester of replaced keys, a model. A group whose server had closed for good failed every `key replace`, whatever the user did.

**Cause.** The home lists a group for good, and `group forget` only removed its file.

**Fix.** The profile remembers which groups it was told to forget. With `--all-listed`, one of those that does not take the key is named in a warning and fails nothing. It stays listed, so the home keeps trying. Excusing every group that the profile lacks was weighed: that would pass over another device's group in a short outage.

**Cost.** Each replacement still waits for that group twice, and needs the flag. One without the flag saves the group again, to be forgotten again.

**On the page,** "Replace it again" has a box for each group that was missed: it "is gone for good". A ticked one is still tried, and no longer named in the reminder. The next dialog shows it ticked, until it answers.
Its test is "a group that is gone for good holds up a replacement until the user says so" in `web/test/keys.test.ts`.

**Test.** `a_group_that_is_gone_holds_up_success_until_the_user_forgets_it` in `crates/guildhall/tests/cli/stolen_devices.rs`.
