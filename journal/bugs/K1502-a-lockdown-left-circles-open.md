# K1502: the manual's lockdown left circles open

**Fixed.** Found by a model that played a studio's engineer.

The recipe for a raid set `--posting moderators` on the group-wide stream. Raiders went on posting in circles.

| Option | Why not |
|---|---|
| Let that setting hold in circles | A group with announcements and lively circles would fall silent at the upgrade. |
| Set it in each circle | Moderators cannot see hidden circles, and lifting it would undo the circles' own rules. |
| **One rule of the group, `locked`** | Chosen. It is `closed` for all but the group's moderators, and shares its check. |

It goes by the role in the group, since a raider owns their own circles. It stops joins too, whose names are text. No circle is looked at, so a hidden one and an absent one answer alike.

**Cost.** During a lockdown innocent members cannot write in private circles either. A moderator could already ban them all.

**Tests.** `a_lockdown_holds_in_every_stream_…` in `whole/moderation.rs`, the fold's model, and one in `cli/moderation.rs`. The judge checks circles against the lockdown's dates.

The tester's script passes as it is, since `settings --posting moderators` now names the circles that stay open. A copy that runs `lockdown` in its place, and accepts no such note, passes too.
