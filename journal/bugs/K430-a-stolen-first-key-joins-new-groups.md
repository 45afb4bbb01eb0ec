# K430: a stolen first key joins groups that its user was never in

**Fixed by [key logs](../decisions/key-logs.md),** for new ids, which commit to their recovery key and home. Earlier ids keep it as K1565. What follows is from before them.

A group knows a user's recovery key and number only once they have been in it. So a thief with the first key and an invite can join any other group in their name, also after the key was replaced,
and appoint a recovery key of their own there. The user is then refused in that group for good. Their other groups are not touched.

A first key that commits to its recovery key would let the user take that place back, for new users. [keys.md](../decisions/keys.md) says why it was not built.
Nothing keeps the thief out in the first place without a directory of certificates that every authority asks, which would add a call to each join.

Two cheap mends were weighed, and both make it worse. An authority could go by a certificate from another of its groups, or by the vault of a user whose home it is. But the thief can found a group there, or register and deposit,
with a recovery key of their own. That would then lock the user out of every group of that server's that they have not been in, and needs no invite.

## Fixed at every server that has heard of the replacement

Both mends are safe once a certificate ends only the first key and the earlier keys of its own recovery key. A thief's rival certificate then never touches the user's later key. At worst it makes them replace a first key that is stolen anyway.

A server keeps each replacement that one of its groups has taken, in its first log, and has its vaults. It refuses such a key's join or creation as `Blocked`. That is no signed verdict, since another replica or a later server may not know.
A join costs two more lookups in memory. The rows get a 128th of the memory, and past that no more are kept. Replacements from before this release are noted when a home submits them again.

The tests are `a_replaced_key_joins_and_founds_nothing_at_a_server_that_has_heard_of_it` in `crates/guildhall/tests/cli/stolen_devices.rs`, and `a_thiefs_own_recovery_key_keeps_its_user_out_of_no_other_group_of_that_server`.

## Open at any other server

| Weighed | Why not |
|---|---|
| Ask the home that the join names | A thief names none |
| Homes tell every server that they know | It lists their users to anyone who runs a server, and still misses the rest |
| Let the true recovery key take the row back | Both recovery keys have the same proof, the first key's signature. Only a first key that commits to its recovery key differs, which needs a new stream format and helps no present user. |

A thief who uses the stolen profile as it is appoints the true recovery key, so the user's next join takes the place back. Only one who makes up another keeps them out.

## A second look

A server now also learns from [a join](K1116-a-server-forgets-a-key-that-came-by-a-join.md), and brings the key to each of its groups that has the true recovery key. So a place that a thief has taken with the stolen profile ends when the user's new key reaches any group of that server.

**Joining at a server that has heard nothing cannot be stopped.** The thief's request is, byte for byte, that of a user with no home who never replaced a key. The server knows no other to ask. A refusal by the relaying home was weighed again: a client goes around a home that refuses, as it must for one that lies.

**The lock-out there cannot be undone for any present user.** A group has two recovery keys, each appointed by the same first key. Any rule that lets the later one take the row lets a thief take the user's rows in the same way.
The true phrase does give the first key, but only through a hash, so showing that shows the phrase.

**For new users it could be,** with a first key that commits to its recovery key. That needs signing with a raw scalar in both clients, new formats for phrases, key files and certificates, and a fold in which a row's recovery key can change. It was not built.

## Second reading

A model that wrote none of this agrees about the join: such a server has nobody to ask.

**The lock-out is not shown to be impossible to undo.** Both keys' seeds are hashes of the phrase. A zero-knowledge proof could show that one phrase gives the first key and this recovery key, and show nothing else. A thief of the first key cannot make one.
That would serve every user whose key came from a phrase, with no new keys. It needs such a proof over the hash and Ed25519 in both clients, and the new fold. So it is costly and untried. The argument does hold for a phrase that was added to an older key.
