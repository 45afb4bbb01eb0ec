# K905: a new key can drop the home from the roster

**Fixed.** Found by the tester of the operator's tools, a model. If the group is blocked or down, the key is replaced without the device, and the roster then has no home. After a handoff `server retire` succeeds, and that member loses the group.

**Cause.** A new key clears the home, and only a write of the user names it again.

**Fix.** If the new key has named the home that the roster has, the authority commits `CertifyAtHome`, which leaves it. An ask names it by its `via`. For a certificate that a home brings, the vault keeps the key's signature over the user and their home.

Trusting whichever home brings the certificate lost: certificates are public, so a thief's home could keep itself. A `SetHome` that is signed ahead expires in minutes.
It costs one more kind of entry, and 64 bytes in a vault. A home that a thief has named is still cleared, and the user's commands then warn until they name theirs.

**Tests.** `a_key_that_the_home_brings_later_leaves_that_home_in_the_roster` and `a_key_that_a_blocked_group_takes_leaves_the_home_in_the_roster` in `crates/guildhall/tests/cli/stolen_devices.rs`.
