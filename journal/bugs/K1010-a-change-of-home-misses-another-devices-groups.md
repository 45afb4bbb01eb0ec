# K1010: a change of home misses groups that only another device has

**Fixed by [key logs](../decisions/key-logs.md),** since a change of home asks for the phrase, and each group pulls it. What follows is from before them.

A lead of the tester of members' commands, a model, confirmed by a test. The phone joins a group, and the laptop changes home. That exits 0, and the group still names the former home, which goes on relaying for the phone.

**Cause.** The command tells the profile's groups. Only the phrase reads the home's list.

Letting a signing key read that list would give the thief of one device all the user's groups. Asking for the phrase at each change of home would mend it, and break scripts. Neither was built.

**Fix.** With `--phrase`, `home change`, `home clear`, `register` and `unregister` first save the groups that the homes list, and fail if the present home cannot be read. The test is `a_change_of_home_with_the_phrase_reaches_a_group_that_only_another_device_has`.

**Without the phrase,** the laptop has just what its thief would have, so whatever shows it those groups shows them to a thief. Showing it only that there are others was weighed and not built.
A note changes with its group's address, and groups that were left or forgotten stay listed, so a count would fail users with one device too.

The expected failure is in `crates/guildhall/tests/cli/stolen_devices.rs`.
