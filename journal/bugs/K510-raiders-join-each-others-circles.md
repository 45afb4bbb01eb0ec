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
