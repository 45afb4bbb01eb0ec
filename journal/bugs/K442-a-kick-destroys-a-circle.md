# K442: a moderator could destroy a guarded group's circles

**Closed.** A circle that a moderator's kick would empty lies dormant for 30 days. The tests are in `crates/server/tests/server/dormant_circles.rs`.

A kick or a ban takes a member out of every circle, and a circle with nobody left was erased in five minutes. So the thief of a moderator's key could destroy every circle of plain members.

| Option | |
|---|---|
| A rate on bans | Stops the clearing of a raid. One that counts emptied circles reveals them. |
| A removal, and an offer to come back | The new stay has a new floor, so under `since-join` the history is lost all the same. Giving the old floor back weakens every reader's check of floors. |
| Keep the row, and commit nothing | A home's grant ends only with a commit in that stream, so a former home would read on after the return |
| **Keep the row, and commit the `Close`** | It ends reads and invites, and dates the wait, also across a handoff. There is no new entry, and a return commits nothing in the circle. |

Only the last member can come back, since any earlier one might be someone whom the circle was rid of. If they stay away for 30 days, the circle goes.
The owner's ban erases as before, which frees what raiders have filled.

A moderator inside the circle could inherit it by kicking the rest, and then leave. That kick is refused, which shows them only what they can see.
An accomplice whom the circle has let in can still inherit it, and is then its owner like any heir.
