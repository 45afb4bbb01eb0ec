# K936: a full standby misses a new retention

**Fixed.** Found by reading, by the model that fixed [K910](K910-a-full-standby-takes-no-purge.md).

A full standby judges purges by the state that it has. So it refuses an expiry under a retention that was set since, or the purge of a moderator who was named since, and gets no room from them. The owner's own purge works.

**Fix.** The source sends each purge's *grounds* with it: the retention, or its author's join, role and keys, and the grounds of those in turn. The standby commits them to a clone of its ledger first. What passes is still only what the source could have committed there.
Sending every change of state was not built, since joins are unbounded and the standby keeps nothing between two requests.

**Cost.** The source keeps a position for each change of the roster that a full standby lacks. A request has at most 192 grounds. A purge that needs more, or a join whose name was purged, waits for its turn as before.

**Tests.** In `full_standbys`, both seen to fail with the grounds left out: `a_full_standby_follows_a_retention_that_is_set_afterwards` and `a_full_standby_takes_the_purge_of_a_moderator_who_has_joined_since`.
