# K1025: the first server to upgrade waits for its witnesses

**Open.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

Homes on 0.5.0 cannot talk to it, so groups with no other witness wait until one upgrades, or the operator runs `server confirm-silence`. `status` and the manual say so.

To count a refusal of the version as an answer would end that. It was not done, since such a witness shows no tick, and going back to a snapshot from before an upgrade is a likely rollback. CI has no test.
