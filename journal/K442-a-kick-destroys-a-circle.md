# K442: a moderator can destroy a guarded group's circles

**Open.** The expected failure is in `crates/server/tests/known/governance.rs`.

A kick or a ban takes a member out of every circle, and a circle with nobody left is closed and erased. The guard limits neither. So the thief of a moderator's key can destroy every circle of plain members,
with all its history. So can a `clear-raid` that takes honest joiners for raiders. Joining again, or an unban, brings nothing back.

A rate on bans would stop the clearing of a raid. One that counts emptied circles would reveal them. A mend must keep a circle for a while if its last member was removed, and let them back in, which changes what is promised of erasure.
