# K1270: a dead server's front hides a rescue

**Open: the Rust test passes, but the case, which uses TypeScript, still fails.** Found by the third tester who checks a record, a model (the case `t3-record/01`). A server's replicas die, and its front answers `Unavailable`. A running client whose home that is took 102 and 106 s to find the rescued group.

**Cause.** A failed probe gave one round of the search, which came before the rescue, and the next probe is one to two minutes later. That suits a home which says to wait, and searches for its users. This one does not.

**Fix.** In both routers, each `Unavailable` from the home after a failed probe keeps the search going. Probing more often was the other option, but would load an authority that is coming back.

**Cost.** Those users ask their hints in rounds that grow to 16 to 32 s apart, as users of a dead home do.

**What still fails.** With the fix the case took 67 s, and another run was ended after 130 s in all. Its control passes. The writes' errors name a hint as giving no answer, which is also what a search reports that was dropped before its first answer.
So a guess is that something cancels the search. It was not traced, and has no expected failure.

**Test.** `a_dead_servers_front_hides_no_rescue_from_its_users`, seen to fail first.
