# Finding a group whose old server is gone

Only former servers knew where a group had gone, unless a home happened to have a tail open at the switch. So with the old
server switched off, a member who had been away could not find it, and nor could a newcomer with an old link. The roster
names each member's home, but by key alone: nobody had an address to call.

These were weighed on paper, and only the rows in bold were built.

| Question | Option | Verdict |
|---|---|---|
| Where do addresses live? | In members' profiles | Signed by the wrong party, stale when a home moves, and a change to hashed history. |
| | **The home's own card, beside the group** | No format of a stream changes. It is one more table, in checkpoints, refills, the digest and a handoff. |
| Who tells the homes? | The old server | It is the one that is being switched off, and a home may be down until then. |
| | **The new one** | It can go on for as long as it takes. |
| What is owed? | Whatever a new leader finds | Every election would call every home of every group. |
| | **A flag on each card, in the log** | One more small command for each home and group. |
| Which groups take a card? | All whose rosters name the home, when its trunk opens | With 10,000 groups that the home has never heard of, that many useless calls at each reconnect. |
| | **Those that it uses.** An opening only replaces old addresses. | A home that never carried the group is not told. It would not file a stranger's chain anyway. |

The first tenure also calls a new card back, although that home has the chain. Clients call private addresses and servers
do not, so without this any member's home could put an address of its choice into everyone's links. A link names only homes
that the authority has reached through its guard, and that know the group.

Every member can ask which homes those are. So the counts come from the group-wide roster alone, and a request for a circle
brings no card. What remains is that a home's new address may arrive when its trunk opens for any reason.

## Heads at a reconnect

Sending the last head of every followed stream would cost a signature check for each stream at each failover, when the
authority can least afford it. But a group's streams share one log, and a rollback loses the end of that log. So only the newest
heads matter. Times are whole seconds, and eight ties are kept: a loss can be missed only if it lies within that one second.

The heads ride in the opening, not with the cursors, because a home already holds its requests until an opening is
accepted. That adds no round trip. Comparing first and checking the signature only on a miss would be cheaper, but its
timing would show anyone a hidden circle's length. A home that has itself restarted has no heads to show.

## Offers on a tail

A flag on the grant would be lost when grants are merged or a trunk reconnects, so a grant carries a digest of the reader's
live offers, and the tail compares. Sending grants anew for every commit that names the user would have been simpler. It
would also have shown their home a ban from a circle that they never knew of, so only a change to a live offer does it.

Entering a circle still ends the tail with `Renew`. The reader needs that stream's settings and tip at the very position
where the shared frames go on, and a read gives them only at its own, later head. That takes a new kind of proof in both
verifiers, and was not built.
