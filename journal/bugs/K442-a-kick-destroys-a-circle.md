# K442: a moderator could destroy a guarded group's circles

**Fixed, by [daily allowances](#seniors).** A circle that a moderator's kick would empty lies dormant for 30 days. The tests are in `dormant_circles.rs` and `stolen_moderators.rs`, in `crates/server/tests/server`.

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

## Open: what the thief can still destroy

`crates/server/tests/known/stolen_moderators.rs` has two expected failures. In one a moderator purges all 3,072 of the owner's recent messages. In the other their kick makes an accomplice a circle's owner, who sets a retention of a minute.

No server can tell a thief's entry from the moderator's own. But it can tell whom the entry hits, so this is no impossibility. None of these was built: each is a new rule of moderation, and there was no time.

| Option | What it needs |
|---|---|
| Count purged messages of members who are over a week old, as old messages are counted | The author of each slot in a range. Applying reads no disk, and an entry cites only its first slot. |
| Count kicks and bans of such members likewise | A number, and a meter in the fold. Raiders who wait a week then need the owner. |
| An heir by a moderator's kick cannot erase much for 30 days | The heir's warrant would have to show when and how the owner went, in both clients |

Bans have no test, since no number of them is yet the right one. The owner can lift each, but the member comes back with a new floor, and without their role and shared circles.

## Why the rest is a feature, and no broken promise

Nothing was built. The promises say that a thief can act as the user until the key is replaced, and that a purge erases for good. A guard lists four limits, and each holds in both stories:
the purges name 1,024 positions and reach back under seven days, and the circle is erased by a member whom it let in, as its heir. Its owner could have named another. Every step is signed, warranted and shown to the members.

Each design above refuses something that the manual gives honest moderators, whose entries are the same bytes. The first breaks `purge --author` against an old account that has been stolen, the second `clear-raid` against raiders who have waited,
and the third an heir's retention. All only change a number: the thief still purges and bans up to it, each day. Which number a community wants is a new rule of moderation.

## A second reading of that

By the tester of the handoff's fourth fixes, a model, from reading. Nothing was built.

**Purges and bans: it holds.** Each is within the guard's stated limits, and a rule would only change a number.

**The heir: refuted.** The third design changes no number. The guard says that a moderator's kick erases no circle, and that a moderator cannot inherit one. With a second key in the circle, the thief does both at once, to history of any age.
A wait of 30 days for an heir by a moderator's kick closes that, as it does for an emptied circle. An honest heir's retention would begin later, which is a price. That part stays a bug.

## The heir's wait

**Fixed.** When a moderator's kick or ban passes a circle to an heir whom its owner had not named, then for 30 days nobody sets its retention, purges what is over 7 days old, or purges over 1,024 positions at once.
It holds for all who govern the circle, since the heir can promote anyone and lift the guard.

It is a rule of the authority, kept as a mark among the refusals. A rule of the fold would need the group-wide kick in each circle's warrants, and would guard only against a lying authority, which can remove anyone from a circle anyway.

**Costs.** An honest heir waits too, and so do the circle's moderators.

**Test.** `a_moderators_kick_gives_nobody_the_right_to_erase_a_circle_for_thirty_days`, which was the expected failure.

**The purges and bans stay open.** I had made them a stated limit. A second reader, a model, refuted that: a daily allowance for what hits members of long standing would leave the clearing of a raid free. Their expected failure stays.

## Seniors

A senior governs the group, or has been in it for over a week. In a guarded stream a moderator removes or times out at most 32 of them in 24 hours, and a purge that takes a senior's text counts against the 1,024 positions a day that old messages have.

| Question | Answer |
|---|---|
| Applying reads no disk, so who knows the authors? | The proposer reads the slots, and gives the cited one the time 0. No command changed. |
| Does an audit then raise a false alarm? | No. It already allowed for a day that a recent purge had begun. |
| Does a ban make a senior a stranger, whose texts are free? | No. A senior who goes leaves a mark for a week. |
| Why not in the fold? | A withheld slot shows no author, so no copy could count. |

The numbers are a judgement. They are rules of format 4, so earlier logs replay as they ran.

**Cost.** Raiders who wait a week, or a senior's stolen key, need the owner past those numbers. A moderator's purge reads up to 1,024 slots.

**What no design closes.** The thief does what the moderator may: all of that allowance each day, and anything against newcomers. A rule that spared newcomers would spare a raid, whose members send the same bytes.

The heir's wait now also asks `due`, so a leap that only a witness has agreed to does not end it.
