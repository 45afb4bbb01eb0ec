# K13: an authority that published fewer addresses aborted other people's homes

**Found by** the tester of bad and greedy callers, a model, with the scripts `stress/01a` and `stress/01b`.

**How it showed.** `index out of bounds` in `home/src/way.rs`, and the end of the process.

**Cause.** A trunk's acceptance releases the requests that waited, and also brings the authority's card. The trunk's task took the new card
before it carried out those sends, which named their replica by its place in the old list.

**Fix.** When the addresses change, `HomeEnd` withdraws every action that names a peer, and gives back the sends that were never made. So
it holds whatever order its owner works in.

**The same mistake elsewhere** was looked for by reading, and not found. A `Link`, a handoff's `Courier` and TypeScript's link each keep the
list that they were made with, and a new card makes a new one. The one index that the Rust client keeps, of the home's replica that asked for a check, is
into a link that never changes.

**Tests**, each seen to fail without the fix: `what_was_decided_for_the_old_addresses_is_not_done_at_the_new` in `trunk`, and
`an_authority_that_publishes_fewer_addresses_is_followed_to_them` in `crates/server/tests/server/sent_again.rs`. Both scripts pass, and so
do their controls. It costs nothing.
