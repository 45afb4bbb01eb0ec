# K1271: a member with a home carries a parted handoff's seals late

**Fixed.** Found by the third tester of homes, a model (the case `t3-homes/07`). A member reaches both servers, and his home only the source. His first one to three sends failed, and his open tail carried nothing.

**Cause.** Carrying began only when a call failed with `Unavailable`. A home says to wait instead, and then that it is cut off.

**Fix.** Both clients also carry when the home asks for the authority's signature, says that it is cut off, or holds a request until a probe is due.

**Cost.** One call to the source at each of those, from a user whom the new tenure has never answered.

**Test.** `a_member_carries_although_his_home_cannot_reach_the_target`, seen to fail first. TypeScript's half has no test.

## A tail alone

With that fix a tail still carried only after 74 s of simulated time, at its next spot check.

**Cause.** A home announces a tenure to a tail only once that has granted its streams. So the reader still took the source for the authority, and ignored each `Check` of the target.

**Fix.** A tail that is drawn for a `Check`, and has not been told of the home's last tenure, is renewed. The resume brings the chain, and carries as any request does. Only the server changed.

**Cost.** While a home cannot reach a group's new server, each tail that is drawn reconnects once.

**Tests.** `an_open_tail_carries_a_parted_handoff_although_its_home_cannot_reach_the_target`, the former expected failure. Beside it, `an_open_tail_goes_around_a_home_that_cannot_reach_the_groups_new_server` has a handoff that has ended.
