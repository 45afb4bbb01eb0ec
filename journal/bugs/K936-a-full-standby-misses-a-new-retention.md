# K936: a full standby misses a new retention

**Open.** Found by reading, by the model that fixed [K910](K910-a-full-standby-takes-no-purge.md).

A full standby judges purges by the state that it has. So it refuses an expiry under a retention that was set since, or the purge of a moderator who was named since, and gets no room from them. The owner's own purge works.

Nothing was built. The source could send those signed changes along, for the standby to fold on its clone first.

The expected failure is in `known/lagging_standbys.rs`.
