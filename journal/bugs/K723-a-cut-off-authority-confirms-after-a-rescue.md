# K723: an authority that is cut off confirms writes after the rescue

**Fixed in part.** Found by the tester of limits, a model (the case `limits/08`). A minute after a rescue, `send` at the old server says "saved". The message is not in the group, and `lost` lists it once the link is back.

**Cause.** Nothing waits for the standby or a witness. A lease would end it: confirm nothing once none of them has vouched for a while, and have a rescue wait that out.

**Fix.** [The lease](../decisions/the-start-rule-and-the-lease.md): a group with a standby and a witness stops 20 s after the last answer of any of them. The decision has the cost. The tests are in `one_history/leases.rs`.

**Open.** A rescue does not wait for those 20 s, which was not built for lack of time. A group with no witness has no lease. These are claims D and E there. The expected failures are in `crates/server/tests/known/two_histories.rs`.
