# K918: a blocked owner wrote in every stream by renewals

Found by the tester of the operator's tools, a model. With a group and its owner both blocked, each `handoff --renew` still committed a seal in all of its 31 streams.

**Cause.** A block lets the owner hand the group away, and a renewal is ordered as a handoff.

**Fix.** An order whose target is the server itself is refused under a block. She can still name a standby, which is another way for the group to leave, and commits in one stream.
The tester's script counts that commit too, so it still exits 1: the group grows by one commit of 208 bytes, where it grew by 217 kB.

**Test.** `a_blocked_group_can_leave_but_not_be_renewed` in `bounded/caused_commits.rs`.
