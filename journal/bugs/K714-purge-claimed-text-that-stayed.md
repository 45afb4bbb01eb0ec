# K714: `purge` said "Purged" of an application key, whose text stayed

Found by the tester of a league's season, a model (the case `season/07`).

**Cause.** The command sent the positions whatever they held. A key has no cover, so nothing can strip it. Nor has a name from 0.4.0 or before.

| Option | Outcome |
|---|---|
| Give keys covers | Not built. It needs a new format of streams, and would not help those that exist. |
| The authority refuses | Not built. Its log knows only the first slot of a purge. |
| The command looks | Chosen. It refuses a single position with such text before it does anything, and warns of the first one in a range. |

The libraries' `purge` promises only messages, names and topics, and is unchanged.

**Cost.** The command reads the positions that it purges. If it cannot, it purges all the same, and says so. It sees nothing below its user's floor.

**Test.** `a_purge_takes_what_it_names_or_says_what_stays` in the command line's `moderation.rs`.
