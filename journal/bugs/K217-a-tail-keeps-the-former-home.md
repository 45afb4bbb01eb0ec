# K217: a running `tail` keeps the former home

**Fixed.** When its session fails, `tail` reads the profile again, and resumes with a new client if the home has changed. What follows is from before that.

Found by the tester of the clients, a model, as a lead. A second reader, a model, showed it on real processes.

**How it showed.** Only homes reach the authority. After `home change`, other commands work through the new home, but a `tail` that was already running printed nothing for 120 s, in two runs of two.
It warns once that the former server "is not your home in this group", and that it is still trying. By reading, a tail that can reach the authority goes direct.

**Cause.** A client's home is fixed, and `tail` makes its client once. It could make a new one when it reconnects and the profile's home has changed.

**Expected failure.** `a_running_tail_follows_a_change_of_home` in the command line's `homes.rs`.
