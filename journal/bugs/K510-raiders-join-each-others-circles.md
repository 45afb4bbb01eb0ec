# K510: raiders who join each other's circles fill their group's memory

**Closed.** The rows and streams that newcomers answer for stop at a quarter of the memory, and joins at three eighths as before. A circle's join goes by who made its invite, so a moderator's link still works.
The tests are in `crates/server/tests/server/quotas.rs`. Found by reading, by the model that built [the quotas](../decisions/quotas.md).

No quota counts a join. Each of 5,000 raiders may own one circle and be in 1,024, which is 5 million rows of 352 bytes. By calculation that is a group's whole share on a server with under 5 GiB, and honest joins then get `Full`.
Other groups go on, and a ban gives the room back. The test shows it with 100 raiders and 8 MiB.

| Option | Why it was not built |
|---|---|
| Count a circle's join against its author | A newcomer in `firehose.toml` joins 251 circles at once, and must pass. That still leaves a raid 440 MB, and gives every joiner a tally. |
| Cap the members of a circle that a newcomer owns | It would work. But the refusal must be the one that an absent circle gives, and so must be decided in the log, where quotas are not. |
| Stop all of newcomers' joins of circles sooner | Every honest joiner is a newcomer, and a link's joins are refused together. |

**Joins were only one way.** A raider's quota also buys some 900 bans of made-up keys in their circle, which by calculation is 1.6 GB for 5,000. The cause was that free keys competed for the same room as honest joins, so no count of joins would have done.

The refusal is `Full`, before the log. Only a join whose invite is open to its author can get it, so a paused invite, a ban and an absent circle still look alike. An invite that is merely past its rate counts as open.
Below a quarter, a request costs one more comparison. The price is that in a group which honestly holds over a quarter of the memory, nobody makes a circle in their first day. Raiders who wait for a day are no newcomers.

## Raiders who wait a day

They could fill the group with circles again, and honest joins got `Full`. Their circles' last blocks could then silence the group-wide stream too. The cause was one limit for what plain members can add and for what moderators control.

A request that writes only in the group-wide stream now leaves free the usual part of that stream, and a fifteenth of the circles. Circles stop while a seventh is free. So when they hold all that they may,
about a fortieth of the memory is left for joins, by calculation some 20,000 at 512 MiB. `members_who_fill_their_circles_keep_nobody_from_joining_or_talking` failed without it.

| Option, by reading | Why not |
|---|---|
| Treat every plain member as a newcomer | In a large honest group nobody could make a circle, and last blocks would still pass the joins' limit. |
| Stop circles' messages before joins | An upgrade would silence the circles of a group that works today. |
| Count the group-wide stream as a group of its own | One group could leave others 1/128 of the memory, less than an edge moves. |

**Cost.** A group that is flooded both with circles and with joins leaves others about 1/32 of the memory, where it left 1/16, so foundings may stop. Joins on top of full circles can silence those circles.

**Left.** A link that also names circles is one request, and is refused with them. Honest members cannot make circles until the raiders are banned, which is [K119](K119-the-memory-share-counts-hidden-circles.md)'s shared pool.

## Links that name circles

A join of a circle by an invite of one of the group's moderators now has the room of a group-wide join, since they control both. `a_moderators_link_to_circles_works_although_members_have_filled_theirs` was seen to fail without it.
The cost is that a raid by such a link uses up the room for joins sooner. A link with a dead invite, or a plain member's, is still refused with the circles.

That nobody can make a circle meanwhile is open, with the expected failure `a_member_can_make_a_circle_whatever_others_have_made`. Shares for each member were tried for the disk, under [K119](K119-the-memory-share-counts-hidden-circles.md#two-attempts-built-and-not-kept).
