# K1320: a standby vouched for a rollback that was shorter than a tick

**Fixed while the standby has run on.** Found on real processes by a second reader, a model, as a counterexample to claim C of [the start rule](../decisions/the-start-rule-and-the-lease.md).

A server's disks went back by a second. Its live standby had the lost commit, but no later tick, so it vouched, and one position got two receipts.

**Fix.** Beside each cut the source sends a statement of up to 32 of its newest heads. After a start it asks each of the standby's replicas for the last one, before it serves.
If it lacks a head that it signed, the group stops, as when a member shows one, until its owner rescues or reopens it (`handoff/last_heads.rs`).

The reader's idea was to ask for the copy's own heads. The source has signed none of those, so a lying standby could have stopped the group at each start.

**Cost,** not timed. One signature and one small request for each cut. After a start, a call from each replica to each of the standby's, for each group, of at most 2 s.

**Tests.** In `one_history/rollback_signs.rs`. `a_standby_shows_a_rollback_that_is_shorter_than_a_tick` failed with the question left out. Another has a standby that lies.

**Open.** The standby keeps the statement in memory, so one that has restarted shows only its tick. To store it needs a field of the state, which was not built. The expected failure is in `known/two_histories.rs`.
By reading, nothing shows a commit that no cut had yet taken, or one in a circle that the old disks lack. The server's other groups are not held.

## Closed by jumps

[Jumps](../decisions/jumps.md) keep the positions apart whatever the standby remembers. The test is in `one_history/jumps.rs`. If the standby has restarted, the commit is lost until a member shows it.
