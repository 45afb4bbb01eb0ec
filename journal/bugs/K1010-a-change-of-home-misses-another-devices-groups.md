# K1010: a change of home misses groups that only another device has

**Open.** A lead of the tester of members' commands, a model, confirmed by a test. The phone joins a group, and the laptop changes home. That exits 0, and the group still names the former home, which goes on relaying for the phone.

**Cause.** The command tells the profile's groups. Only the phrase reads the home's list.

Letting a signing key read that list would give the thief of one device all the user's groups. Asking for the phrase at each change of home would mend it, and break scripts. Neither was built.
`key restore` before the change, or the same change on each device, reaches all groups.

The expected failure is in `crates/guildhall/tests/cli/stolen_devices.rs`.
