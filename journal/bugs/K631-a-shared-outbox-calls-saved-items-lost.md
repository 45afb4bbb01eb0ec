# K631: a shared outbox calls saved items lost

**Closed.** Rust's `persist` now takes the stored chain with the items, as TypeScript's did. In both, an item that is taken back leaves its content among the user's own commits until it has landed again,
so a merge that undoes that change loses nothing. The simulation's focus `Outboxes` runs two processes on one store through restores and rescues.
It at once failed 5 seeds of 60 on K533's mend: an item was signed for the new epoch just after the loss had set all heads aside, so a second loss left it `Unknown`. Such a signing now waits for the next round.

Found by the rule `outboxesSayWhereEachItemIs` in `checks/`, on real processes, in Rust only.

Two processes shared one store through nine rescues, and were killed and paused. At the end both listed 298 of 385 items as `Lost`, though each was in the history once.

By reading, a merge takes the other process's items, which may be `Sent` in a tenure that this one has not heard of, but not its chain. A review then takes that tenure for a branch that was left.
