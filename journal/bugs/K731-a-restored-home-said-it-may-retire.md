# K731: a restored home said that it may retire

Found by the tester of restores, a model (the case `restore/09`). A user joined a group after their home's backup. Once that was restored, `server retire` called the home safe to switch off, and still did after 12 minutes.

**Cause.** A home asks only about groups that it has filed. Authorities reminded homes only of groups that had moved.

**Fix.** They remind them of all. A witness that had filed the chain, and is seen to lack it, is told again at that poll, so within seconds.

**Test.** `a_restored_home_hears_again_of_a_group_that_was_joined_after_its_backup` in `reachable/retirement.rs`, which failed first.

## While the authority is away

A home cannot know of a group that it has forgotten until that group's authority calls, and nothing bounds that wait. So a server that was ever restored or rolled back now says so, and retires only with `--anyway`. It goes by the mark that such a server keeps for vaults.

The test is `a_restored_home_may_not_retire_...` in `saved/strays.rs`, seen to fail first.
