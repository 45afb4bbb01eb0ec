# A home's card is an entry of the stream

## The problem

A roster row names a home by its key, and a new authority needs addresses to tell it where the group went. Those travelled beside the join: on the home's trunk, into a log command of their own,
and through a handoff by requests of their own. Five bugs were each one way to fall between two of those steps (K202, K204, K213, K214, and a six-second cut between home and authority), and each had
been patched with a wait or a repeat. Five expected failures were left. Worst, a home with no card was owed nothing, so `status` could not know that anyone would be stranded.

## What was built

The request that names a home brings a contact for it, and the same log command commits a `Home` entry if that is news. The set of homes is a fold of the group-wide stream, so whatever copies
the stream has it. Nothing is left to arrive later.

The entry holds a home's whole list of contacts, not one more. Which contact makes way depends on who has answered, which is not in the stream, and the fold must not need it.
It follows the join, because only then is it known that the join was taken. A card keeps its signature, and a target checks it: a source that could forge a serial would shut the home's real card out for good.

### Where the contact comes from

| Option, weighed on paper | What stands against it |
|---|---|
| The client keeps the signed card from `Register`, and sends it with each join | Programs give the library only a key and addresses, and register once. With the home down they would have no card, and could not join. It also adds some 170 bytes to each join on both hops. |
| The client always sends its own addresses for the home | A bot beside its home knows it as `127.0.0.1`, and a page by its URL |
| Refuse a join whose home is unknown, and have the client fetch the card | A round trip more, to the server that is down |
| **The home adds its card, and a client that goes direct sends the addresses that it has** | A member's word is unsigned |

So a join through a home carries nothing new: the trunk's replica has the card from the opening, and only a request to another replica brings it. A card's signature is checked only when it is to be committed.
A member's word counts only while the group has no card, and displaces no address that has answered. The home replaces it once it has been told.

What remains of that choice: a first member who goes direct, and knows only a private address of their home, leaves one that cannot be called. `server retire` then lists that home, until someone uses the group through it.

A command carries the contact only if the proposer's view lacks it. If the home's last member has left by its turn, the machine answers "not now", and the proposer tries again with it.

### Cards of earlier releases

They stay in the checkpoint's rows, and are committed right after the group-wide stream's upgrade. A handoff forces that at the freeze. Doing it at the order would be outside the pause, but members would see
when the copy began, and could weigh the hidden circles by its length. Doing it at the first start would add commits to every idle group.

## Debts

Telling homes had its own queues, reminders a second loop, and greetings a third. One pure set of queues now pays all three, and later the news to former servers.

A home keeps no record of who has its card: each new leader owes it to every group in the directory. That is a call for each group at each start, on connections that close at once.

**Wrong guess.** At first a home also announced itself 10 s after it came to know a group. That is nearly always needless, since the join has brought the card, and a test saw it: 42 calls in an outage, where 36 are allowed.
New groups now wait for the 5-minute look.

Not built: a home that asks the group's other homes when its authority is gone. It does not know them, and `server retire` keeps the former authority up for as long as a home needs its redirect.

## Retiring

A source keeps no roster once it has erased, and must not wait with that for a dead home. So `server retire` asks each group's present authority. That names only homes which the group has known since the asker's tenure,
or a former authority could watch who joins.

## Cost

One commit for each home of a group, and two if its first member came direct. An entry can no longer name a home that neither the client nor the group knows.
