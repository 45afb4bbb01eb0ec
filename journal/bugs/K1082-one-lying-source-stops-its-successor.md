# K1082: one lying source stops the group at its honest successor

**Fixed, in both libraries.** Found by the simulation, with the focus `OfferTwice` or `KeepOrder`.

A former source signs a release for an order that it kept, and shows it to a member who was away. The true authority then stops as disputed, until the owner settles. Nobody is moved, and nothing is lost.

**Likely cause,** by reading: a client now shows a server its own rival branch, so that an owner can settle it. The fooled member thereby carries the false one. [The design](../decisions/rival-branches.md) allows for two servers with an unused order, but an honest target's acceptance makes one enough.

**Fix.** A client shows its chain only to a server whose own branch has a loss. `the_promises_hold_when_a_source_has_one_order_accepted_twice` and `a_tenure_that_goes_by_its_number…` failed without that.
The liar can still show its release to the authority itself.

TypeScript got the same rule later. Its test is `a server is shown a rival branch only if its own has a loss…` in `branches.test.ts`, which failed first. It costs nothing.
