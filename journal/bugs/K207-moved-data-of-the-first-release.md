# K207: the advice for moved data of 0.1.0 held every group

**Fixed.** [The upgrade](../decisions/an-offline-upgrade.md) reads no file's age, and writes files that need no `confirm-copies`. The rest is the earlier record.

**Found by** the tester of the operator's procedures, a model.

**How it showed.** Two replicas' files were moved under 0.1.0, which served on. At the upgrade, each log with no write since said `COPIES NOT CONFIRMED`. The advice was to confirm only if
"none of those replicas has run since", and otherwise to restore, which holds every group. They had run, and to confirm was right.

**Cause.** The advice asked whether a replica had run, when what matters is whether the copy lacks anything. The question comes up because 0.1.0 saves no time, so such a directory is younger than all that it holds.

**Fix.** `status`, the command's help and the manual say to confirm if each copy has all that its replica held when it last served.

| Not taken | Why |
|---|---|
| "Has run on other files since" | After a rollback to a snapshot they are the same files, and the operator would confirm a loss. |
| Take a segment that was modified after its birth for one that has served | 0.1.0 modifies it at each start, even if it only waits: see [K205](K205-status-blamed-the-only-whole-replica.md). Old backups would pass. |

**Test.** `copies_that_have_served_since_a_move_may_be_confirmed` in `crates/guildhall/src/commands/status.rs`, which checks the words, and failed without the fix.
The tester's script still reports that the server waits. It then confirms, and finds the history whole.

**Cost.** Such an upgrade needs one `confirm-copies`, which holds no group.

**Expected failure** for that: `files_that_the_first_release_has_served_on_since_a_move_need_no_word` in the command line's `old_files.rs`. It moves all three replicas of 0.1.0's fixture, and sets the files' times as a run would.
It was seen to turn with `is_all_new` taken out.
