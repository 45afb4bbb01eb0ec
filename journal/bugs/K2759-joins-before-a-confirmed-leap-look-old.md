# K2759: who joined just before a confirmed leap of time seems to have joined long ago

**Open.** A tester, which was a model, found it (`rules7/03`). A raider joins while the time is in doubt after a stop of two hours, and the operator confirms it. `clear-raid --since 20m` then bans nobody. By the same cause, after a leap of over 7 days such a raider counts as a senior.

**Cause.** Commits keep the dates that they were given. Only the authority knows of the leap, outside its log, and to a reader it looks like a quiet hour.

**A fix** needs the authority to tell readers its leaps, and the log to hold them. Until then, give a `--since` from before the stop. The owner is under no guard.

**Test.** `known/leaps.rs`, marked to fail.
