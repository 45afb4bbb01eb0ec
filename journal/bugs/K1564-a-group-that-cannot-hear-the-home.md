# K1564: an unlisted group that cannot hear the home keeps the old key

**Fixed,** but for a stated limit: a server that has not reached the home since the join.

It took two faults: the device that joined never listed the group, and the group's server was cut off from the home when the key was replaced. `key replace` succeeded, and the old key worked there until the link was back.

**Fix.** An authority sends the home each committed join of a user who has a recovery key, and repeats that until the home answers. No join waits for it. The home checks the member's signature, and adds the group to what a recall returns.
So both clients call that group as they do any listed one. They bring it the key, or say that they could not.

| Option, weighed on paper | Why not |
|---|---|
| Fail the replacement if any reader of the home's list is silent | Anyone can be one. |
| Name the silent readers to the client | One dead server would put every user of that home in doubt. |
| Tell the home from the roster, with no entry | Any server could name a group that never answers, for any user. |
| Have the join wait for the home | A round trip in each direct join, and none while the home is down |

**Cost.** A home now knows its users' groups, also those that it never relayed. Each such join costs it a check of a signature and a row, in batches. Neither was measured, and the lab's users have no recovery key.

**What no design closes.** The server has not reached the home since the join. The home and the other device have then been sent no byte about it, so they hold what they would had there been no join. To refuse that join would lock out every user of a dead home.

**Across a restart.** What waited was at first in one replica's memory. Now the log keeps each such join, without its texts and with the home's addresses, until its leader has told the home. That outlasts a handoff too.
A log keeps 65,536, for a week. Past that a join takes the place of an earlier one for the same home. A rescue does not bring them along.

| Option, weighed on paper | Why not |
|---|---|
| Store a join only once a call has failed | A restart before that loses it. |
| One mark for each group, from which a new leader reads the joins again | One dead home pins it, and each new leader would send a large group's joins again. |
| Keep only the join's place | After a handoff the source has no stream to read it from. |

Each call to a home now costs the authority a commit too, so they are 500 ms apart where they were 20. `a_home_hears_of_a_join_although_the_authority_restarts_first` was the expected failure.

**Tests,** in `crates/client/tests/client/key_logs.rs`. `a_replacement_reaches_a_group_that_nobody_lists_and_that_cannot_hear_the_home` was the expected failure. It now cuts the link a second after the join, and the limit's test cuts it before.
