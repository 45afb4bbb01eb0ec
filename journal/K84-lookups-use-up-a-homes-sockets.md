# K84: A few users' lookups use up a home's sockets

**Open. No fix has been tried.** Found by the tester of homes, a model, on real processes.

## How it shows

Six registered users each kept 60 lookups going, whose 8 hints of 8 addresses took a connection and stayed silent. Another member's join at
a healthy authority, to which the home had no trunk yet, then took 11 to 15 s. The limit on open files was 20,000. The test has real
sockets, a home with 64 of them, and one user with 16 lookups. Another user's lookup of a live group gets `UnknownGroup`.

## Cause

One lookup dials up to 64 addresses (`home/src/lookup.rs`, `inquiry.rs`), and the limit on a user counts lookups. Their dials share one
table of links and one pool of sockets with trunks (`net/src/client.rs`, `connect.rs`), and nothing is kept for anyone else.

## Expected failures

- `one_users_lookups_leave_their_home_a_socket_for_a_healthy_authority`, in `crates/server/tests/known/sockets.rs`

Also run once with the trigger left out. With 2 lookups in place of 16, the group is found in all ten rounds.

The tester suggests a small share of links and sockets for inquiries, counting a user's dials, and ending a connect when its last caller has
gone.
