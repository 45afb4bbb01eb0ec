# K1271: a member with a home carries a parted handoff's seals late

**Fixed for requests. Open for a tail alone,** which still carried nothing in 25 s with this fix. That was not traced, and is an expected failure in `known/strays.rs`. Found by the third tester of homes, a model (the case `t3-homes/07`). A member reaches both servers, and his home only the source. His first one to three sends failed, and his open tail carried nothing.

**Cause.** Carrying began only when a call failed with `Unavailable`. A home says to wait instead, and then that it is cut off.

**Fix.** Both clients also carry when the home asks for the authority's signature, says that it is cut off, or holds a request until a probe is due.

**Cost.** One call to the source at each of those, from a user whom the new tenure has never answered.

**Test.** `a_member_carries_although_his_home_cannot_reach_the_target`, seen to fail first. TypeScript's half has no test.
