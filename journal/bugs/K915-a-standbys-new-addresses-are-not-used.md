# K915: a standby's new addresses are not used

**Fixed.** Found by the tester of the operator's tools, a model, on real processes of 0.5.0.

**Steps.** The standby is also the owner's home. Move its three replicas to new addresses. She registers again, and runs `standby name` with those. `standby show` and `rescue` then exited 3.

**Cause.** Both take the first hint with the standby's key. The new one was stored already, last, as her home's, and adding a known hint did nothing.

**Fix.** A hint that is given again becomes its server's first, as it already did in TypeScript. Both clients also keep it when the authority has those addresses already.

**Her other devices** called the old addresses too. Both clients now try the first hint alone for a second, and then every other, and the one that the authority names. That costs one more round trip.
The test is `a_device_that_knows_only_a_standbys_old_addresses_finds_it`. With the authority lost as well, such a device needs `rescue --server`.

**Test.** `a_hint_that_is_given_again_comes_before_its_servers_other_addresses` in the client's `group/directory.rs`.
