# K144: a home that did not know the group lost its card

**Fixed. Found by** the tester of the record, a model.

**How it showed.** A member was the first at their home to join a group, and did not open it again. The group was handed off and its old server retired.
Their commands then exited 3 for good.

| Trigger | Members stranded, in the tester's runs |
|---|---|
| None: a sync of the home's disks takes 30 ms | 6 of 12 |
| One replica of the home is paused during the join | 3 of 12 |
| The home is full during the join | 6 of 6 |
| The home is put back to a backup from before the join | 6 of 6 |

**Cause.** A home passes a join on while the chain is only in one replica's memory. The authority keeps the home's card and calls back at once, at any replica.
One that lacked the chain said `UnknownGroup`, which the authority took as final: it dropped the card. And a home could not learn of a group from its authority at all.

**Fix.**
- No answer drops a card. The call is repeated with a backoff, and by each new tenure.
- After `UnknownGroup`, the authority sends an `Introduce`: the chain, with the joins of up to 16 members who name that home. The home takes the group on its own user's signature.
  A join is never purged, so the authority always has one. Reminders do the same, which covers a home that is restored after the handoff.
- The groups that a home refuses wait in a queue of their own. In one queue, a failing home is probed with one group in up to 5 minutes, so 40 groups that it will never take could have held up another for hours.
- `status` and the log name a home that keeps refusing, as they do a silent one.

| Option, weighed on paper | Why not |
|---|---|
| The home files the chain before it passes the join on | A sync in each first join, no join at all through a full home, and no help after a restore |
| Only call again | A restored home refuses until the member has come back and failed |
| A home files any chain that it is shown | Chains are never dropped, so one stranger could fill their room for good |
| It keeps a stranger's chain in memory | One replica has it, until a restart or a flood |

**Tests**, in `crates/server/tests/server/telling_homes.rs`. The three whose names end in `is_told`, and `groups_that_a_home_refuses_cost_few_calls_and_delay_no_other`, were seen to fail without the fix.
Another shows that a stranger's join, a forged one and one for another group bring no chain in. The tester's script failed in all four ways before, and passes in all four, with and without its control.

**Cost.** A new request, and for each `UnknownGroup` a pass over the roster and up to 16 reads of history, on the threads that give way. A home that refuses for good is called for good, about 16 groups of each log at a time, 150 s apart on average.

**What remains.** Both servers need the fix. A home of 0.3.0 takes no `Introduce`, so after a restore it is told only at the first call after the member has tried the group.
A card that 0.3.0 has dropped comes back when a member next opens the group through that home. Giving it to every group whose roster names the home, whenever a trunk opens, would show members that a circle is in use.

**Also tried on real processes.** An upgrade from 0.3.0 with cards in checkpoints and in the logs, followed by a restore. Sixty groups, with a restored home behind a slow link that is down during the handoffs, and a new authority that is killed.
Nobody was stranded. With a restored home of 0.3.0, one of four first tries failed, and none two minutes later.
