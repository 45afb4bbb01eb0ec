# K723: an authority that is cut off confirms writes after the rescue

**Open.** Found by the tester of limits, a model (the case `limits/08`). A minute after a rescue, `send` at the old server says "saved". The message is not in the group, and `lost` lists it once the link is back.

**Cause.** Nothing waits for the standby or a witness. A lease would end it: confirm nothing once none of them has vouched for a while, and have a rescue wait that out.

No fix has been tried yet. The expected failure is in `crates/server/tests/known/two_histories.rs`.
