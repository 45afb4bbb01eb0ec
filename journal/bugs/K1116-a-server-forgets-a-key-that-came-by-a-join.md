# K1116: a server forgets a key that came by a join

**Fixed.** Found by the tester of replaced keys, a model. The user joins a group under their new key, and the old key can still join that server's other groups. It is a part of K430.

**Cause,** by reading. `note_replacement` runs when a certificate is presented, and not when a join carries one.

**Fix.** The server notes a certificate before it answers the join or creation, and at any later request that shows one which it lacks. That mends a crash in between, and covers a group that was handed to it.
It now keeps the certificate itself. Any request of that user's, under any key, to a group that has the same recovery key and a lower number, commits it there first. So a group that no list names gets the key from its server, or from the vault if that server is the home.
A rival recovery key spreads only to groups that already have it.

Committing it in all groups at once was weighed. That scans every group, waits for held ones, and misses those that arrive later.

**Cost.** Two lookups in memory for each request, not timed. A ruling counts 656 bytes where it counted 256, so fewer are kept. In an unlisted group a tail that is open, and the thief's invites, last until the next request in the user's name, and the roster loses its home.

**Tests.** `a_key_that_came_by_a_join_keeps_the_old_one_out_of_that_server` and `a_group_that_no_home_lists_takes_the_key_from_its_server` in `crates/guildhall/tests/cli/stolen_devices.rs`.
