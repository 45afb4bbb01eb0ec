# Authorities pull keys and homes

**Problem.** A replacement was pushed to a list of groups, and no device could know that the list was whole ([the last attempt](whole-list-of-groups.md)). Three rounds of marks and surveys left K1291, K1113, K1010 and K904, and a tester then found two misses with no fault at all.
A thief of a first key could also join at any server that had not heard (K430). [The protocol](../../docs/spec/protocol.md#key-logs) has the rules.

## Where the log is

| Option | Verdict |
|---|---|
| The id commits to the server that keeps the log | `key new` comes before any home, and the phrase alone must give the id. |
| A keeper beside the home, in each row | 32 more hashed bytes in three folds, a second table of addresses, and a relay for browsers. |
| **The home, which only the phrase changes** | Chosen. Rosters name it already, and groups keep its addresses. `home change` now asks for the phrase. |

Only the head is kept, since a later certificate or residence replaces all before it. It lives in the vault, so no table is new.

## How an authority hears

| Option | Verdict |
|---|---|
| Tell the home of each member, and have it push | A write at the home for each join, a round trip in each direct one, and all rows again after a handoff or a restore |
| Ask at each request, with a lease | A round trip in requests, or about 1,500 idle calls a second for a server among 1,000 |
| A feed of whole heads | Every authority stores every replacement, at 400 bytes |
| **A list of 13-byte changes, and a call for the head of a member who is in it** | Chosen. One open call for each pair of processes, renewed every 30 s: 100 a second among 1,000 servers, by arithmetic. |

The list is numbered in each process's memory. A sum of digests lets a reader change replicas without reading it again, and shows a restored home's list to differ. An authority stores nothing: a start, a handoff and a loss all take the same path.
It asks only the home that the user has named, or a home could learn who is in its groups by listing their ids.

A home checks the joins that it passes on, so a first join between two servers waits for no call back. A direct join waits for one if that replica does not follow the home yet. On simulated time, with 40 ms for every message and a home of one replica:

| Join | A plain key | A bound id |
|---|---|---|
| The first through a home | 390 ms | 390 ms |
| Direct, the home followed | 240 ms | 240 ms |
| Direct, the first of that home | 240 ms | 320 ms |

That leaves out handshakes and CPU. A bound id's join costs the authority one more signature and one multiplication, and its first key signs twice on average, in JavaScript even under Node. Neither was measured, and the lab's users have plain keys.

## An id that a thief cannot disown

A thief who holds the first key can sign anything, so the authority must be able to tell from the id alone that a proof is owed. A tweaked key is not enough, although [keys.md](keys.md) and a review both said so: the thief leaves the tweak out, and passes for an earlier user.

| Option | Verdict |
|---|---|
| The id is the recovery key, and each entry has a certificate | 196 bytes and a signature more for every reader of every message |
| The id is a hash of keys | 48 bytes in every entry, and a new charter and chain |
| Mark new ids by a prefix alone | 16 bits take a second to find, and lock out one earlier user in 65,536 |
| **A tweaked key, plus the point of order 2** | Chosen. No entry, row, chain or verifier changes. |

Rust signs by `ed25519-dalek`'s `hazmat::raw_sign`. TypeScript has ten lines of its own, since `@noble/curves` signs only from a seed. Nonces are tried until the challenge is even, so every verifier accepts the result; a test shows that for AWS-LC. Nobody outside this project has reviewed the construction.
Four bits of prefix spare 15 in 16 earlier ids the multiplication that finds the mark. A phrase had no spare bit, so new ones flip the checksum's last. A wrong word now passes one time in 8, where it was one in 16.

The key that names a home is not the recovery key, because a user may save the phrase before they register. A device holds it until then.

## Wrong guesses

- That a thief would send the home's true addresses. The proof signs them.
- That a former home's word was enough to move a row. A user who moved back, from a home that then died, would have been moved there again. The new home must say the same.
- That a new key could go on clearing a home that it had not named. The simulation's first seed left such a row following nobody. A bound id now keeps its home.
- That a restored home's next number was safe. An unlisted group may hold a higher one, so after any gap the number comes from the clock.

## What no design closes

An authority that cannot hear the home either admits the old key or locks out every user of a dead home. It admits it, and [tells the home of each join](../bugs/K1564-a-group-that-cannot-hear-the-home.md) so that the client can call it. A device that is restored with no server and a laptop that calls only the home share no server, so that device may not join without the phrase. For the same reason a move that the former home cannot be told of is refused without `--anyway`.
The tester's script for that device demands that its join succeed, so it was run with one change: after a refusal, the device is restored from the home and joins.
Earlier ids keep K430, as K1565. For them and for users with no home, each server still keeps the replacements that its groups have seen.

A home keeps the head of a closed account, since a stolen key names this home for good, and only this home can say that it has ended. At first it forgot a user who left with their first key and no next home, which [was wrong](../bugs/K2653-a-replaced-key-worked-after-unregister.md).
