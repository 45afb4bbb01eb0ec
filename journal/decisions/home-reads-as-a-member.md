# A home reads as one of its members

**Problem.** A home may read a stream from the lowest floor among its members there, and no more.
The authority must enforce that without a second set of visibility rules.

| Option | Why not |
|---|---|
| Keep, for each stream and home, the multiset of its members' floors | More state to fold, copy and keep private, and a second visibility check |
| The home replays a user's signed request | Requests expire in minutes, and tails last for days |
| **The home names a witness** | |

A follow says "stream S from position P, as user U". The authority checks that U's own entry names
the calling server as home, and then treats it as U's tail: the same `Grant`, the same cut at U's
removal. When the follow ends, the home names another of its readers and goes on from where it was.
An authority and a home then run the same `Tail` and `Feed` code, with different sources.

**Batches end at every removal.** A removed reader's last frame needs a head signed at their
removal, and a home cannot sign one. A mass kick costs one signature for each person.

**Entering a circle** shows in a stream that the home may not be following. Notices carry it. They
have no cursor, which would be a counter shared by hidden streams, so after any reconnect the home
asks for the memberships of those with open tails instead.

**The cache.** The first plan had the home build pages from cached blocks, with the authority
signing only heads. Then the home must learn of every purge, cut blocks at floors, and hold the tree
nodes for closings: the visibility rules again, on the less trusted side. Instead the home says which
positions it holds, and the authority leaves out those that it would have sent and that are not
withheld. Such a slot has only one encoding, so no digest is needed. The authority still reads the
block, and saves the encryption and the wide-area bytes. The cache is in memory, so that purged text
never reaches a home's disk.
