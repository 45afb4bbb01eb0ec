# K1564: an unlisted group that cannot hear the home keeps the old key

**Open.** A second reader found that it is a limit only for a link that has been down since the join. The expected failure cuts the link later, which could be closed.

It takes two faults: the device that joined never listed the group, and the group's server is cut off from the home when the key is replaced. `key replace` then succeeds, and the old key works there until the link is back.

The server cannot tell this home from a dead one, whose users must go on. The home cannot fail the replacement for a silent reader, since anyone can be one, and it does not know which of them have this user. Telling it at each join would narrow this to a link that has been down since the join, at a write for each join.

**Expected failure.** `a_replacement_fails_if_a_group_that_nobody_lists_cannot_hear_the_home`, in `crates/client/tests/client/key_logs.rs`.
