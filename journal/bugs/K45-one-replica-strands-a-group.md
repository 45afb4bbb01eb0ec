# K45: one source replica that could not reach the target stranded a released group

**Found by** the testers of handoffs and of the record, both models, with their scripts `handoff/05` and `record/2a`.

**How it showed.** The leader of the source's log lost its way to the target, and kept that to its fellows. A group that it had just released was served by nobody, and every other handoff of that log was abandoned.

**Cause.** Only the leader drove a handoff, from its own host, and only to the addresses in the order.

**Fix.** `authority/src/handoff/stand_in.rs`. While no replica of the target answers the leader, it asks its fellows to try. If one gets through, and the leader still does not a second later, that fellow takes the steps for as
long as the leader's call is open. Steps were already safe to take twice. After the release, the addresses on the target's card are called too.

Two other ways were weighed and not built. Passing the lead on would let any target move a log. Having all three send after a release would treble the seals on [a slow link](K78-seals-choke-a-slow-link.md), and would not help before the release.

**Cost.** While a target is silent, each of its handoffs makes two more pings, with a backoff of up to 5.5 s. Two new requests between replicas.

**Not changed.** Only the leader tells homes of a handoff, and only the target's leader asks for a copy's fate. Both repeat until they get through.

**Tests.** `server/released_groups.rs`: the leader cut off after the release, the leader cut off all along, and the one named replica gone. All three fail with the stand-in switched off. Both scripts pass with and without their controls, and so does the story of the one address.
