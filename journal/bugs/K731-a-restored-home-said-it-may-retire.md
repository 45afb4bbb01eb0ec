# K731: a restored home said that it may retire

Found by the tester of restores, a model (the case `restore/09`). A user joined a group after their home's backup. Once that was restored, `server retire` called the home safe to switch off, and still did after 12 minutes.

**Cause.** A home asks only about groups that it has filed. Authorities reminded homes only of groups that had moved.

**Fix.** They remind them of all. A witness that had filed the chain, and is seen to lack it, is told again at that poll, so within seconds.

**What remains.** A home that is not among a group's eight witnesses hears only with the reminders: 16 groups of each log in 5 minutes. Until then, or while the authority is away, `retire` cannot know of the group.
That is the blind spot of [K312](K312-retire-called-a-stranding-safe.md).

**Test.** `a_restored_home_hears_again_of_a_group_that_was_joined_after_its_backup` in `reachable/retirement.rs`, which failed first.
