# K197: an interrupted `join` leaves no trace in the profile

**Fixed.** Found by the tester of the clients, a model, on real processes, with a control that passed. Release 0.3.0 has it too.

**How it showed.** `join LINK | less` was ended by Ctrl-C after "Joined". `send` then exited 2, and `home change` exited 0 while the roster kept the former home.

**Cause.** The verdict dropped the saved join, and the group was saved only when the command ended.

**Fix.** The group is saved before anything is printed. For the time between the verdict and that, while the first screen is fetched, `unanswered/homes-ID.json` keeps the home that the join named, and `home change` tells that group too.

| Option | Why not |
|---|---|
| Catch the signal | It does not cover `SIGKILL` or a crash. |
| Have `home change` walk the saved hints | Built and taken back. They are saved before any join is, so after Ctrl-C on a dead link every `register` would have had to reach that group. |

**Measured.** 50 joins were killed after 5 to 250 ms, each followed by `home change`. It exited 0 with the former home in the roster 22 times before the fix, and never after.

**Tests.** `a_join_that_is_killed_while_it_prints_has_saved_its_group` in the command line's `homes.rs` failed before. `a_change_of_home_reaches_a_group_whose_join_ended_just_after_its_verdict` starts from the files that such a join leaves.

**Cost.** A join writes the group's file twice, and one more small file if it names a home.
