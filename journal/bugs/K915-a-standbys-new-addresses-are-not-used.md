# K915: a standby's new addresses are not used

**Fixed.** Found by the tester of the operator's tools, a model, on real processes of 0.5.0.

**Steps.** The standby is also the owner's home. Move its three replicas to new addresses. She registers again, and runs `standby name` with those. `standby show` and `rescue` then exited 3.

**Cause.** Both take the first hint with the standby's key. The new one was stored already, last, as her home's, and adding a known hint did nothing.

**Fix.** A hint that is given again becomes its server's first, as it already did in TypeScript. Both clients also keep it when the authority has those addresses already.

**Left.** Her other devices still call the old addresses, until `standby name` or `rescue --server` is run there. Trying every known hint was not built.

**Test.** `a_hint_that_is_given_again_comes_before_its_servers_other_addresses` in the client's `group/directory.rs`.
