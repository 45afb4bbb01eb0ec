# K430: a stolen first key joins groups that its user was never in

**Open.** The expected failure is in `crates/client/tests/client/keys.rs`.

A group knows a user's recovery key and number only once they have been in it. So a thief with the first key and an invite can join any other group in their name, also after the key was replaced,
and appoint a recovery key of their own there. The user is then refused in that group for good. Their other groups are not touched.

A first key that commits to its recovery key would let the user take that place back, for new users. [keys.md](keys.md) says why it was not built.
Nothing keeps the thief out in the first place without a directory of certificates that every authority asks, which would add a call to each join.
