# K84: a few users' lookups used up a home's sockets

**Found by** the tester of homes, a model, on real processes.

**How it showed.** Six registered users each kept 60 lookups going, whose 8 hints of 8 addresses took a connection and stayed silent. Another member's join at
a healthy authority, to which the home had no trunk yet, then took 11 to 15 s. The limit on open files was 20,000.

**Cause.** One lookup dials up to 64 addresses, and the limit on a user counted lookups. Their dials shared one table of links with trunks, and nothing was kept for anyone else.

**Fix.** An inquiry holds a place for each of its hint's addresses, until its call has ended, and not only while its user waits. All inquiries together have half of the
links, and a user an eighth of that. Users take turns at the rest. A lookup whose hint had no turn in 5 s gets `Busy`, and not `UnknownGroup`.

**Not done.** To end a connect when its last caller has gone, as the tester suggested. A lookup gives a silent hint one second, so a far authority would then never be reached.
A link that nobody uses already makes way for a new one.

**Test**, seen to fail without the fix: `crates/server/tests/server/sockets.rs`.

**Script.** With the six users the home had 558 files open, and the other member joined in 0.2 s. The control passes too.

**Cost.** On a home with few open files, a user's hints are asked a few at a time, so dead ones delay the live one by a second or two.

## A name with many addresses

It counts as one place, and its eight addresses took eight sockets. **Narrowed:** a server now dials the first and the two latest. So the lookups of a replica's own users, which have a sixth of the places, take at most half of the sockets.
Those that the home's other processes pass on have a third more, and could still take the rest.

**Cost.** Of a name with four or more silent or far addresses, those in the middle get 500 ms each to connect. Users, and calls to fellow replicas, are as before.

**Test**, which failed before: `crates/net/tests/many_addresses.rs`.

## Trunks to mocks

Nothing but the 1,024 requests that a user may have waiting bounded the trunks that they had their home open. `one_users_trunks_leave_their_home_a_socket_for_a_healthy_authority`, in `sockets.rs`, failed on loopback:
with 64 sockets, one user's made-up groups made the home answer another's lookup of a healthy group with `UnknownGroup`.

| Option, judged by reading | Verdict |
|---|---|
| A request holds a place until its trunk is open, as an inquiry does | A trunk outlives its request, and a mock that answers keeps it for good |
| Charge each trunk to the user who opened it | Trunks are shared, so the first user of a popular authority would pay for all |
| When sockets run short, close the trunks that serve fewest accounts | It seems right. A trunk does not yet know its accounts, and there was no time. |
| Charge a trunk to its opener until another user's request crosses it | Built first. Four accounts took every socket, and two could have freed each other of any charge. |
| **Charge it for good, and have each user leave three times as many addresses free as theirs have** | Built, in `home/src/trunk_shares.rs`. A sixth is kept for lookups. |

Past that a user gets `NotAllowed` and goes direct, which on a home with few open files can be an honest user of many servers that nobody else there uses.
The expected failure `four_users_trunks_leave_their_home_a_socket` now passes, in `bounded/mock_servers.rs`.

**Still open,** as `a_user_gets_a_trunk_whatever_two_dozen_others_have_opened` shows. By calculation a dozen accounts fill the trunks' part of 64 sockets, and thirty that of 8,192. Open trunks and lookups go on, but users of any further authority go direct.
A mock that hands each open tail's group on to another is charged to nobody.
