# K714: `purge` said "Purged" of an application key, whose text stayed

Found by the tester of a league's season, a model (the case `season/07`).

**Cause.** The command sent the positions whatever they held. A key has no cover, so nothing can strip it. Nor has a name from 0.4.0 or before.

| Option | Outcome |
|---|---|
| Give keys covers | Not built. It needs a new format of streams, and would not help those that exist. |
| The authority refuses | Not built. Its log knows only the first slot of a purge. |
| The command looks | Chosen. It refuses a single position with such text before it does anything, and warns of the first one in a range. |

Both libraries' `purge` now makes the same check of single positions, and fails with `NotPurged`. `write` sends any purge as it is.
Clearing a raid or an author left their keys in the settings, and said nothing. It now removes those that they set last, and names the commits whose text lasts. `purgeAuthors` still gives only a count.
The tests are `no_purge_leaves_an_application_key_unsaid` and its twin in `moderation.test.ts`, which was seen to fail.

**Cost.** The command reads the positions that it purges. If it cannot, it purges all the same, and says so. It sees nothing below its user's floor.

**Test.** `a_purge_takes_what_it_names_or_says_what_stays` in the command line's `moderation.rs`.
