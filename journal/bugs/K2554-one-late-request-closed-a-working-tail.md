# K2554: one late request closed a working tail

**Fixed.** Found by a design review, a model's, and shown only in the router's stories.

**Cause.** When a home held a request or a spot check for too long, the whole group went direct, and its tail was closed and opened again there. So a slow home's cheap tails became handshakes and snapshots at the authority.
In a large group, one silence also closed the tail at once, though its turn to go might be a minute away.

**Fix,** in both libraries. Only the requests go around a home that holds them. The tail follows if the home has said `UpstreamDown`, and is otherwise judged by its own spot checks. After a check that had to go around, it has 5 s to move.
A silent home's tail stays open until the authority has answered, and if it moves first, the user has never left.

A home also no longer turns the authority's `Busy` into `Unavailable` for a return or a check that it has sent twice. Those change nothing, so `Busy` is true of them, and it keeps the user from dialling the home's other replicas.

**Tests,** in `client/src/router/tests.rs` and the vectors: `a_tail_that_keeps_up_stays_while_a_held_request_goes_round`, and `a_crowds_tail_whose_home_stands_still_and_goes_on`.

**Cost.** Such a user holds a connection to each server for 30 to 60 s.
