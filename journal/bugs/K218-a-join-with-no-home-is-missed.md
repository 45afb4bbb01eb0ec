# K218: a first home misses a group whose join got no answer

**Fixed.** `home change` tells every group that a join was begun for, and exits 7 while one that names another home, or none, can still land. The expected failure was wrong: its join never left, since no server gave it the chain, so nothing could have landed. Its replacement in `late_names.rs` holds a real join back and lands it late. What follows is from before that.

Found by the tester of the clients, a model, as a lead. A second reader, a model, showed it on real processes.

**How it showed.** A user with no home has an unanswered join, and is in the group. `home change` exits 0, and the roster still names no home for them. In the test, a copy of the profile stands in for the join that arrived.

**Cause.** `SavedJoins::open` lists only the joins that named a home, since [K149](K149-a-former-home-stays.md) was about a former home's right to read. Here nobody keeps such a right, but the new home gets none.

**Expected failure.** `a_first_home_reaches_a_group_whose_join_got_no_answer` in the command line's `homes.rs`.
