# K42: a circle could lose its owner, and a purged name is still shown

**Outcome: both are fixed, the name by [a new format](../decisions/hashed-names.md).** Names from before it are a [stated limit](../../docs/promises.md#old-names). The rest is as it was written before that.

**The circle is fixed, and the name is open.** Found by an earlier tester, a model, with the scripts `older/36` and `older/39`.

## A circle with no owner

**How it showed.** A circle's owner left it, or was put out of the group. Unless it had a moderator nobody could govern it, and nobody could ever set a role.

**Cause.** The fold had no succession, and the group's owner may not see the circle.

**Fix.** The tenure commits a `PassOwnership` to the heir: the earliest member of the highest role. The fold takes that only in a circle with no owner, and only for that member. No old history has such an entry, so nothing replays differently.
A circle that 0.3.0 left with no owner gets one when a member next tries something above their role.

| Not taken | Why |
|---|---|
| A new kind of entry | Released clients could not decode the circle any more. They follow a `PassOwnership` rightly, whoever wrote it. |
| A fold that promotes someone within the removal | Old commits would replay differently, and no commit would tell applications. |
| Refusing the owner's `Leave` | A ban from the group cannot be refused, since that would show a hidden circle. |

**Tests.** `a_circle_whose_owner_leaves_can_still_be_governed` and `a_circle_whose_owner_is_banned_from_the_group_can_still_be_governed` were its expected failures. New ones cover the order of heirs,
a handoff, a circle of 0.3.0, what the fold refuses, and four shared vectors. `older/36` passes.

**Cost.** The `audit` of 0.3.0 calls such a commit false, and a server of 0.3.0 does not take a group that has one. The roster is searched once when an owner goes, and once in each batch that has an entry above its author's role.
A dishonest authority could already remove a circle's owner in plain view, and the heir then has the owner's rights.

## A purged name

A moderator bans a user and purges the range with their join. A newcomer is still shown the name in it.

Only a message can be withheld. A join is folded into the roster's root, name and all, so a server that left the name out could not prove the commit to any reader or target. It needs a format in which a profile is committed by its hash, with the text beside it.
Released clients could neither read nor write such a stream, and names that are already committed would stay. That was not built.

Hiding the name in the command line and the page was not built either: the libraries, `--json` and the disks would still have it.

`older/39` therefore still fails, in both its stories. In the second a member renames, is refused the retraction of their join, and leaves.

**Expected failures.** `a_purged_name_is_not_shown_to_a_newcomer` and `a_member_can_take_their_name_back_before_they_leave`, in `crates/client/tests/client/governing.rs`.

## An attempt to refute the limit

By a model that did not write the argument.
**Old names stand as a limit, and the vector is kept.** An old slot could be withheld by its entry's hash, as a message is. But the roots of the roster hold the name too, so no audit or copy could fold past it.
New names did stay in a refilled replica and a backup: [K330](K330-a-purged-name-stayed-after-a-refill.md).
