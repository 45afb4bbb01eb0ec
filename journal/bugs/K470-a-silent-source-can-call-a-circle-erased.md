# K470: a source that has been silent for minutes can call a circle erased

**Closed, but for [the members' keys](#a-second-reading).** A standby now [erases only what it has itself seen spent](../decisions/erasing-with-a-standby.md), and a second copy must go on from the first in every stream.
The tests are in `machine/src/cuts/tests.rs`, and `what_shows_a_circles_end_is_kept_until_the_standby_has_seen_it_or_is_dismissed`.

## The report

It was what [K420](K420-copies-that-cannot-be-gone-on-from.md) left.

An honest source erases a circle 5 minutes after its last member has gone, and keeps nothing of it. A standby that was away for that long has missed the goings, so it takes the source's word.
A source that lies can send no cut for 5 minutes, which shows in the lag, and then say the same. It can also force a second copy, which shows in `status`, and put removals with no cause in that.

| Way to close it | Price |
|---|---|
| The source keeps a circle until its standby has seen it emptied | A dead standby would put off an erasure for good |
| The standby keeps a circle whose end it has not seen | After every honest outage, text would outlive its erasure, and a rescue would give it back to those who left |
| The source keeps the circle's commits of state, with no text | Who was in it would outlive its erasure |

So with erasure as it is promised, the lie and the truth are the same bytes. The same source could have left the circle out of the first copy.

## What the fix left

An emptied circle's name, topic and members stayed while the standby was away.

**The name and topic: fixed.** The fold takes a `Missing` in an empty circle, which no client can read. `ExpireCircles` commits one that names the slots of its present and former names and topics. The test is `an_emptied_circles_name_goes_on_time_while_the_standby_is_away`, the former expected failure.

**The members' keys: no fix exists** beside the promise that a liar cannot make a standby drop a circle. All that tells a true end from a false one is the members' own signatures on their goings, and those name their keys.
A source that erases them after any bound sends from then on what a liar would send after the same silence. The standby must then believe both, or keep every text. The owner can end the wait at any time, by dismissing the standby.

## A second reading

By the third tester of stores and rescues, a model. Nothing was built.

**Refuted as an impossibility.** The argument assumes that the source must be able to read what it keeps. It could encrypt the circle's commits of state to the standby's key, and erase the plain ones on time. Its disks and backups would then name nobody. The standby, which reads every circle anyway, would open and verify them on its return.
The price is encryption to a server's key, and a sealed value that handoffs and backups carry. Its size would still show. So this is open, not impossible.

The expected failure is `an_emptied_circles_members_go_on_time_while_the_standby_is_away`.

## A third reading

By a model. Nothing was built.

The first verdict was that members' signed goings prove nothing without the commits between them. But a source orders those commits itself, so a liar can already leave a return out. **The signed entries of state are therefore as good as the circle**, and only they need be encrypted to the standby. A `Parcel` under a key that is then dropped would do that.

What stands in the way is a `Removal`, which no member signs.

| The standby would | But |
|---|---|
| Judge the entries and erase the circle before its next cut | A `Removal` needs that user's going from the group, which only that cut brings. |
| Be given the going too, and judge it by the roster that it has | The moderator may have been named since. An honest standby would then refuse for good, where today it always catches up. |
| Return the key, so that the source puts the circle back | After a handoff the circle lacks its seal. |
| Leave the circle out of its cuts until it is level, and judge it then | Sound, and never stuck. Every rule for a whole copy, a spare and a promise would need that exception, and handoffs must carry the parcels. |

The last is the one to build.

It was left out of 0.7.0, since it changes what a whole cut is, on which every rescue and handoff rests. Nothing of it is built.
