# K906: `purge GROUP 3-5,4` left the name in use at 4

Found by the tester of members' commands, a model.

**Cause.** The command merged a single position into a range that covered it, and only a single one takes a name in use.

**Fix.** It goes in an entry of its own, at the cost of one more commit. Cutting the range around it would have made 3 and 5 single, and taken names that nobody had asked for.

**Tests.** `ranges_are_sorted_and_joined_and_each_single_position_stays_one`, in place of a test that expected the merging, and `a_purge_takes_what_it_names_or_says_what_stays`.
