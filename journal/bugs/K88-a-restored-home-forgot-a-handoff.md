# K88: a restored home never heard of a handoff again

**Found by** the tester of the record, a model, who also gave the lead of a home that moves while nobody is online.

**How it showed.** A home was restored from a backup of before a handoff. Its users were told for good that the group was stopped, or could not find it.

**Cause.** A tenure told each home once. The restored home cannot ask, since it does not know the new server.

**Fix.** Each log's leader repeats its `Witness` to the homes that it has told: of 16 groups for each home in each 5 minutes, taking turns. Groups that never moved cost nothing.
And 10 s after its start a home opens a trunk to each authority that it knows, ten a second, which gives them its present addresses.

**Tests**, in `crates/server/tests/server/moves.rs`: `a_home_that_is_put_back_from_a_backup_is_told_of_a_handoff_again` and
`a_home_that_moves_while_nobody_is_online_is_told_of_the_next_handoff`.

**Cost.** Those calls, and one trunk of 30 s to each authority after each start.

**Not covered.** For up to 5 minutes, a restored home that was the authority still says `Stopped`. An authority that is down or full for all of those 30 s keeps the old addresses
until a user comes.

Both tests were seen to fail without the fix.
The tester's script passes with a wait of 310 s in place of its 20 s, and with its control.

## A restored home called a healthy group stopped

The tester of limits, a model, saw that last 210 s (the case `limits/23`). An authority compared its chain with a witness only once. It now does every 20 s while they differ, for K715, and the case passes. This has no test of its own.
