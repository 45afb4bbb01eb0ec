# What a signature binds, and chains with two branches

## The problem

Tests with servers that lie in ways the simulation did not found four faults at `65ece1e`.

1. A home flipped a bit in its user's signature. The authority signed `BadSignature` over the ask's digest, which leaves the
   signature out. The client reported a final refusal, and the home then landed the join.
2. An order names no attempt, so it stays good when its handoff fails. A former authority made a second tenure 1 of one, and
   replayed at the true tenure 1 the ask that a returning member sent it. It read her circles.
3. A source had one order accepted twice, and signed a release for each key. Whoever saw the dead one first was locked out for
   good, and called the honest target a liar.
4. A source kept the homes' cards back, so the target told no home, and the source went on giving receipts through them.

The first is a signature that covers less than its reader relies on. The next two name a tenure by its number.

## A spoilt signature

| Option | |
|---|---|
| Put the signature in the digest that a statement names | Right, but every verifier would need the signed ask, and a forger would still cost a quorum round and a signature |
| Sign nothing | Chosen. An unsigned `BadRequest` is a fault of the route, so the client goes direct with no new code |

The test flips a bit in each byte of every kind of ask and of a submit, and requires that no answer names the true request. It
found only the signature. Going through every other signed thing gave the table in the protocol, and two facts that it now states:
a `Succession` does not prove that its server holds the key, and a home can earn a true refusal by reordering a user's entries.

## What an ask is bound to

| Option | |
|---|---|
| The tenure's key | The first plan, and wrong. A rival can name the true tenure's public key, and the ask is then good at both. The test has that case |
| The server that it is sent to | Stops the replay. But a target with a dead twin would answer under another key, and look like a liar |
| The hash of the record that began the tenure | Chosen. It covers both, and a server that holds another tenure of that number answers with its chain |
| An attempt number in the order | Changes stored records, and a source can still release one attempt twice |

It costs 33 bytes in a direct request. Through a home it costs 34, most of them for the last record in the lookup, and 33 more on
the trunk. A link is 43 characters longer. Asks through a home stay unbound, because a newcomer has no chain, and they are good
only from that home. The home names the record for them.

## Who may change branch

Nothing in two valid branches says which the group went on with. The longer or the newer one is whichever the liar likes. So each
rule asks whom the reader trusts already.

| Option | |
|---|---|
| Stop at the evidence | Any former authority could then stop the group for everyone |
| A home keeps every branch, and carries each user on their own | Nobody goes direct. But hubs, trunks, screens and the cache are all by group, and each would need a second key for a case that takes a proven liar. Not built |
| A home follows a link when no other user is online | It moves those who are away |
| The owner at the fork decides | A former owner and a former authority could then move homes years later |
| The word of the branch's own server, or of its present owner | Chosen. Either could lead those users anywhere already |

A client has one more way, the user's own join by a link, and one limit: a server cannot take back heads that its own branch has
signed, or changing branch would hide a fork. The price is that a link to a false branch can lure a member. She is told, with the
evidence, and a true link brings her back.

The owner's word is an `Endorsement`, sent after each handoff to the homes that the client knows. It mends the fourth fault too. It
names the server that is told, so an old one cannot be replayed. It reaches few homes in a large federation: the roster has homes'
keys and no addresses, and only the source has those.

## What changing branch broke

- **A leak.** A home takes a snapshot as its tenure's grant of each stream, by number. A rival that held its snapshot back until
  the home had changed would have given its puppet the true circle's recent messages. Reading found it. The first test passed
  without the mend, because the true authority's grants arrived before any message did. With messages already in the feed it
  failed. A change now ends the hub, a tail checks its branch once it has subscribed, and the cache is by record.
- **An honest server called a liar**, in 5 of 120 focused seeds. Its answer continued the branch that the client had left meanwhile.
  After a change, a part that does not fit counts as out of date. Then 0 of 300.
- A server that had been shown a rival declined every true handoff. The order is now taken as the owner's word.

## Each mend taken out

| Without | Tests that fail, of `rival_branches` and `spoilt_requests` as first written (11) |
|---|---|
| The unsigned answer | 2 |
| The check of the record | 3 |
| A client's change of branch, or its refusal to follow anyone | 4, 2 |
| A home's change of branch, or its refusal to follow anyone | 2, 1 |
| The owner's endorsement, or the homes kept from invites | 2, 1 |
| A server's hold on the branch that it serves | 1 |
| The rule for merging stored states | 1 |

With the record's check planted out, the simulation named a leak within 18 focused seeds. With one branch only, it named a lockout
within 3. In 600 focused seeds a member took a rival 873 times. In ordinary runs that is rare, 8 seeds of 200, so the quick set
requires only the lie, and the planted tests cover the rest. The simulation shows rivals to one member and to no home: homes have
only the tests in `rival_branches` and `rival_homes`.

## Two things that are the stated limit

A former authority can fool a client for as long as that client hears from no source that knows better. Both of these were weighed against that, by reasoning.

**The second after a home comes back.** A client goes direct only once its home has failed it, and then asks the home beside its requests, at most once a second.
TypeScript also waits for the home's first frame, up to 150 ms and a timeout. A home that is back, or slower than that, knows better and has not been heard.
No wait tells a slow home from a dead one, so closing the window means never going direct, and a home could then stop its users. Any shorter gap leaves a shorter window. The next answer
of the home ends it, and each false receipt is then reported.

**A dead branch that a user hands to their home.** A home that has not heard of the true handoff cannot tell a signed release from it, whoever brings it. The source can send it
the same record itself, so the user adds no power. A home that has the true chain does not move. Nobody serves a dead branch, so it costs time and gives no answer, and its server
disowns it at the first request. If that server is the home itself, the first `Witness` of the true chain does. Refusing such a chain from users alone would leave the source's own way open.
