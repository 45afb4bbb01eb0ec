# How the client finds a way, and when it tries another

## The problem

A join has 750 ms when a replica is killed, paused or cut off. A paused replica says nothing, so the
client must ask a second one on a timer. But a second replica, like a hint or the authority behind a
home, is a new TLS handshake, the largest single cost of a join. A timer that fires because a server
is overloaded doubles the load that made it fire.

## Replicas

These were weighed on paper, and only the last was built:

- **Ask all at once.** No wait, and three handshakes for every join.
- **A fixed 250 ms.** A first call takes three round trips, which is 240 ms on an 80 ms link before
  the server has done anything. Most distant joins would be sent twice.
- **A budget of hedges**, such as a tenth of all calls. When a replica pauses, every call under way
  needs one, and a client that makes two calls in its life has no history to earn a budget from.
- **Hedge on silence, not on lateness.** A call waits up to four times as long for a replica that
  still answers other callers, and for as long as bytes of its own answer keep coming. A first call
  waits 350 ms, and patience follows twice the usual delay. A second hedge waits four times as long
  as the first, since two silent replicas point to load.

In `crates/client/tests/link.rs`, 2,000 calls to a replica whose delay climbs from 5 ms to 1.5 s send
no copy, and a paused replica costs 250 ms once. A new client cannot tell slow from silent, so
direct joins to a server that takes over 350 ms are still sent twice.

## Homes

One loop carries every request: a leg through the home, a direct leg, and a search for a longer
chain. The second leg and the search start on a failure, or after 1.5 s. That is well past an
election on purpose: a slow authority makes every home look slow, and would otherwise get all their
users' handshakes at its worst moment. `Busy` puts the timer off, up to 8 s, so that a home can shed
load but cannot lock its users out.

A home that says "not registered" is gone around too. The word is unsigned, and taking it as final
would let a home deny service. The error is given only if no other way works.

## Time

Re-signing after `DeadlineTooFar` looked safe, since the refusal is signed. It is not: a home can
keep the first entry and submit it once its deadline has come into range. So a write first learns the
time, from the refusal of a request that has already expired, and is never signed twice. Only a join
guesses, because a second join does nothing.

## Bugs

- A replica's `Unavailable` frame counted as bytes of an answer on its way. With one replica paused
  and an election until 500 ms, the call took 1,794 ms. Found by the link's tests. It now takes under
  580 ms.
- A home that had missed a handoff answered with a redirect that the client already knew. That was
  taken for a redirect loop, and the client went direct for 30 s. Found by reading the home's proxy.
  The home is now told where the group is, once for each tenure.
- A direct tail from a former authority, restored from a backup, went on delivering commits after the
  client had verified the next tenure. Found by a test of heads beyond a seal. Such a tail now ends at
  once. Through a home it cannot, as one stream's last frames may follow another's redirect.
- Wrong guess in a test: that a kick always arrives as a commit. A tail that is only milliseconds old
  is not up to date yet, and its reader learns of the kick from a snapshot, as the protocol allows.
