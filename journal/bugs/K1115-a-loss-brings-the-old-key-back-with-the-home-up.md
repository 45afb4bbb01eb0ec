# K1115: a loss brings the old key back with the home up

**Open. No fix was tried, for lack of time.** Found by the tester of replaced keys, a model. After a declared loss the replaced key writes again, although the home answers. Either the home is the group's authority, or the user has closed their account and opened another since the replacement.

**Cause,** by reading. A home that is the authority loses the certificate in the same restore. A new account's vault has the certificate, but a plain deposit names no groups to bring it to.

**To try.** A deposit under a later key names its groups. Where the home is the authority, the certificate must outlive the restore somewhere else.

**Expected failure,** of the first story: `a_loss_at_a_home_that_is_the_authority_brings_no_key_back` in `crates/guildhall/tests/cli/stolen_devices.rs`.
