# K1800: a replica that has run on was behind

**Open.** Found by a reader of the code, a model. The expected failure is in `known/two_histories.rs`.

**How it shows.** One replica is cut off. The other two commit, and are then both put back to a snapshot. The third has run on, so no stream [jumps](../decisions/jumps.md), and a position gets a second receipt.

**Cause.** `may_have_gone_back` in `replica/src/start.rs` takes the first fellow that has run on for proof that nothing was lost.

**The fix.** Jump whenever the replicas that have neither run on nor stopped cleanly could be a quorum. A fellow must then say whether it was settled before the asker began, or a power cut would make two jumps. The price is a jump whenever two of three are killed together.
