# K1025: the first server to upgrade waits for its witnesses

**Fixed.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

Homes on 0.5.0 cannot talk to it, so groups with no other witness waited until one upgraded, or the operator ran `server confirm-silence`.

**Fix.** A witness's refusal of the version, over its pinned connection, now ends the wait and renews the lease. Nothing is stored, so it is a full witness again as soon as both speak one version. To make homes untold at the upgrade would also have dropped those that upgraded first.

**Cost.** Such a witness shows no tick and no rescue, so until it upgrades the group is as one with no witness (K6, K723). `confirm-silence` gave up the same.

**Test.** `a_witness_that_speaks_another_version_stops_no_group` in `one_history/starts.rs` failed without it.
