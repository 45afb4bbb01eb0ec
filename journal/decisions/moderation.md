# Moderation: rules, raids and retractions

**Problem.** A model that tried 0.4.0 as a league's owner could not defend it. Anyone could post among the announcements, and the only brake on a raid was to revoke the link for good.
Clearing 500 raiders took scripts and 500 commands. One moderator's key purged the whole history in 15 ms. A banned member's circle fell to its earliest member, and nobody could retract what they wrote before a return.

## Rates

Slow mode, an invite's rate and a moderator's old purges are one mechanism: a table of running periods, which no root covers.

| Where the counts go | |
|---|---|
| In the member's row | Each message would change the roster's root, so it could not be withheld, and every member would pay the memory |
| In the invite's row | Each rated join would carry 33 more bytes, and it serves only invites |
| **In a table beside the state** | A row lasts only for its period. A join by an invite with no rate adds nothing. |

A withheld slot hides its author, so a replay cannot count it. For an audit or an import that is harmless, provided that counting less never refuses more. A first design kept the time of each last post and dropped old
rows by the present wait. That breaks it: a post that is later withheld drops a row at the authority alone, the wait is lengthened, and the replay refuses what the authority took. So a row holds the end of its period, and the wait is part of its key.

Between replicas it is not harmless. A refilled one would take a post that its fellows refuse, so the manifest carries the table. Without that line,
`a_replica_that_is_refilled_or_restarted_counts_a_post_that_has_been_purged` ends with 7 commits on one replica and 6 on the others. A handoff does not carry it: a member whose last post was purged may post once early at the new server.

A new invite has no rate. The rush that the product is built for is 2,000 joins a second, and a rate that admits it stops no raid.

Slow mode never holds up a leave, a retraction or [a change of home](../bugs/K444-what-a-raid-s-clearing-left.md). So a member can still add commits with no text by repeating either of the last two, or with a name by leaving and joining, up to the invite's rate. A ban ends both.

## What a large purge is

A moderator must be able to purge 100,000 raiders' messages, and the thief of their key must not be able to purge the history.

| Rule | Fault |
|---|---|
| Positions in one entry | A script sends many entries: a million positions are four requests |
| Positions in a day | Enough for a raid is more than most groups' whole history |
| Age alone | A reader cannot check it, since it may not have the first slot. One old message would need the owner. |
| **At most 1,024 positions in an entry, and 1,024 a day that are over 7 days old** | A thief can still take the last week, and ban without limit |

The first half needs no state, so warrants carry it: *eraser* is an owner's right, and a moderator's once the owner has signed the guard away. A stream's mark says that it began guarded, and no authority can change that.
The second half is the fold's, and uses the citation that retractions already had. An owner's purge cites nothing at the authority, so it still works on a damaged block.
An older stream that is guarded later has no mark, so there only the fold, an audit and a reader from position 0 know.

## Clearing a raid

| | |
|---|---|
| The invite in each member's row, and one entry that bans by it | More bytes and memory for every join, nothing for those who have left, and one command of unbounded work |
| A purge that names an author | A withheld slot hides its author, so no reader could check that the purge covers it |
| **The moderator's client reads verified history, and writes plain bans and purges** | Nothing new to store, trust or verify. It reads the raid twice, since raiders write until they are banned. |

`cargo test --workspace --test cli five_thousand -- --ignored --nocapture` has 5,000 raiders each join, make a circle and post 20 times in two streams, among an honest member's messages. A third of them leave.
`clear-raid` then made 5,000 bans and purged 106,667 messages and names in 3.3, 3.6 and 2.2 s. That is three replica processes over loopback, in a test build, on 8 cores of a busy machine. The messages were short, and the raid was over.
Its time grows with the bytes written since the raid began, which the moderator must download.

A purge of 256 scattered ranges is 4 KiB. Until other commits follow, those fill the first screen of a stream with full history.

## Retracting after a return

A retraction opens the message's salt, which is below the author's new floor. Salts derived from the key would not help old messages, and the author would still lack the positions. A log on the device misses other devices.
So a new request, `Own`, has the authority search 1,024 slots for the asker's own texts. It is bounded in slots, because a bound in bytes would show how much others wrote below the floor.
It goes through the one visibility check, so a circle that was left is absent.

## Closing

Closing is a rule that the owner can take back, and it erases nothing. A final one would hand the thief of an owner's phone a new way to destroy the group, and would leave members no time to retract.
Circles are held to it before any is looked at, so it shows none of them.
