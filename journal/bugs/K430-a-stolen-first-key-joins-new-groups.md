# K430: a stolen first key joins groups that its user was never in

**Open.** The expected failure is in `crates/client/tests/client/keys.rs`.

A group knows a user's recovery key and number only once they have been in it. So a thief with the first key and an invite can join any other group in their name, also after the key was replaced,
and appoint a recovery key of their own there. The user is then refused in that group for good. Their other groups are not touched.

A first key that commits to its recovery key would let the user take that place back, for new users. [keys.md](../decisions/keys.md) says why it was not built.
Nothing keeps the thief out in the first place without a directory of certificates that every authority asks, which would add a call to each join.

Two cheap mends were weighed, and both make it worse. An authority could go by a certificate from another of its groups, or by the vault of a user whose home it is. But the thief can found a group there, or register and deposit,
with a recovery key of their own. That would then lock the user out of every group of that server's that they have not been in, and needs no invite.
