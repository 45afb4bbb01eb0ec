# K711: new keys wrote past the quota and the operator's block

Found by the tester of rules and guards, a model (the case `guards/07`). A blocked user with 200 circles stored 114 MiB in 24 s.

**Cause.** A replacement must never be held back by what a thief has spent, so nothing counted it at all.

**Fix.** Sixteen an hour are free, from an allowance that only certificates spend. Further ones count against the quota in every stream that they commit in, and a blocked user has no quota.
The case now stores 1.3 MiB. [The decision](../decisions/cost-by-commits.md) has the cost.

**Tests.** `new_keys_count_against_the_quota_in_every_circle` in `bounded/caused_commits.rs`. `a_thief_who_has_spent_the_quota_is_still_shut_out` passed before too, and guards the other side.
