# K1116: a server forgets a key that came by a join

**Open. No fix was tried, for lack of time.** Found by the tester of replaced keys, a model. The user joins a group under their new key, and the old key can still join that server's other groups. It is a part of K430.

**Cause,** by reading. `note_replacement` runs when a certificate is presented, and not when a join carries one.

**To try.** Note it when a join or a creation commits too.

**Expected failure.** `a_key_that_came_by_a_join_keeps_the_old_one_out_of_that_server` in `crates/guildhall/tests/cli/stolen_devices.rs`.
