# K2757: one moderator could fill the list of timeouts with members

**Fixed.** A tester, which was a model, saw it in the code. A moderator's own link admits any number of keys, and only timeouts of outsiders were counted.

**Fix.** A moderator may have 8,192 timeouts of members running, which is half of the list (`Rule::TimeoutsLeaveRoom`).

**Cost.** Each leaves a mark until its length has passed, even if it is lifted or replaced.

**Test.** `a_moderator_leaves_half_of_the_list_to_others_even_with_members_to_time_out`. It times one member out again and again, and does not fill the list.
