# K1270: a dead server's front hides a rescue

**Fixed,** at the second try. Found by the third tester who checks a record, a model (the case `t3-record/01`). A server's replicas die, and its front answers `Unavailable`. A running client whose home that is took 102 and 106 s to find the rescued group.

**Cause.** A failed probe gave one round of the search, which came before the rescue, and the next probe is one to two minutes later. That suits a home which says to wait, and searches for its users. This one does not.

**Fix.** In both routers, each `Unavailable` from the home after a failed probe keeps the search going. Probing more often was the other option, but would load an authority that is coming back.

**Cost.** Those users ask their hints in rounds that grow to 16 to 32 s apart, as users of a dead home do.

**Test.** `a_dead_servers_front_hides_no_rescue_from_its_users`, seen to fail first.

## The second cause

The case, which uses TypeScript, still took 67 s. A trace of the router on real processes showed why, in five runs of five, whose first write landed 66 to 109 s after the rescue.
A standby shows the rescue's record at once, and serves 12 s later. The search found the record in between, the one probe of the new authority failed, and the next was one to two minutes away.
Rust had the same fault. Its test wrote only after the rescue had ended.

**Fix.** Once a group has left an authority that failed a probe, a home that says `Unavailable` is probed around as often as a silent one, until it answers a request.
Doing so at every `Unavailable` lost: a busy authority makes homes say that, and a server's own fronts say it while it restarts, so crowds would go direct. That leaves [K1430](K1430-a-dead-homes-front-holds-its-users.md).

**Cost.** Those users call the successor every few seconds until it serves, as users of a dead home do.

**Tests.** `nor_does_it_hide_one_that_they_hear_of_before_it_serves` and its twin in `stranded.test.ts`, both seen to fail first, and a story in the routers' vectors. The tester's script was not kept, so it was not rerun.
