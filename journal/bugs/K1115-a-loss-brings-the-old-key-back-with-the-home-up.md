# K1115: a loss brings the old key back with the home up

**Fixed for a new account, and [for a server that names a witness](#with-a-witness). Otherwise a limit, where the home is the group's only server.** Found by the tester of replaced keys, a model. After a declared loss the replaced key writes again, although the home answers. Either the home is the group's authority, or the user has closed their account and opened another since the replacement.

**Cause,** by reading. A home that is the authority loses the certificate in the same restore. A new account's vault has the certificate, but a plain deposit names no groups to bring it to.

**Fix.** In both libraries a deposit under a later key names its groups, so the home owes them the certificate. It costs 192 bytes for each, and shows the home those ids. The test is `a_new_account_brings_the_key_back_after_a_loss`.

**Why the first story has no fix.** Take two worlds with the same backup. In one the user then replaces the key, and in the other not. The server is restored in both, so its disks are equal, and the phone sends the same bytes.
In the second world it must be served, or every restore would lock out each member until they had typed their phrase. So it is served in the first. Only somebody who saw the certificate can tell the worlds apart, and in this story that is the laptop alone, which no server can call.
Its first request to any group of that server now ends the old key in all of them. Another home, and a standby that had the commit, do bring the key. A witness keeps only ticks, and this story has none.

**Expected failure,** of the first story: `a_loss_at_a_home_that_is_the_authority_brings_no_key_back` in `crates/guildhall/tests/cli/stolen_devices.rs`.

## Second reading

A model that wrote none of this found that **the argument holds only if no other member saw the replacement.** Then nobody but the laptop knows.
But the certificate is a commit, which members read. On real processes the owner read it, the server was restored, the owner wrote again, and the old key still wrote.
An authority takes a certificate from anybody, so a member's client or home could bring it back. That would shorten the window in a group that is in use, and not close it. It was not tried.

The manual said that a call to that server ends the old key. One that the server only relays, as a home, does not. The manual again says a call to the group, as 0.5.0's did.

**Outcome: a [stated limit](../../docs/promises.md#stated-limits),** by these arguments. Its tests stay as they are, and fail if the limit ever goes.

## With a witness

Another reader found that the argument holds only with no witness. A server that names one serves nothing after a start until that has answered.

**Fixed.** It now leaves each certificate there, before the replacement is answered, or else within 10 s of the witness's return. Once its log has gone back, each start takes them back before it serves. A certificate proves itself, so the witness is trusted only to keep it.
The witness learns which users have replaced a key there. The test is `a_restored_server_takes_its_replaced_keys_back_from_its_witness`.

## After a rescue

**Fixed.** A standby that had missed the replacement got it only from the user's home. Now a group leaves each one with the witness of its lease, before it answers, and a rescue fetches them once the old server has stopped.
The witness files them under the two servers' keys, so only that standby can read them. Letting it ask for all of the server's replacements would have shown anyone with a group there who else is known.

It costs a rescue one more call. If the witness falls silent between its word and that call, the rescue fails and can be repeated. The test is `a_rescue_brings_back_no_key_whose_replacement_only_the_lost_server_knew`.
