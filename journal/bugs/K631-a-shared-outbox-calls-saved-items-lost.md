# K631: a shared outbox calls saved items lost

**Open.** Found by the rule `outboxesSayWhereEachItemIs` in `checks/`, on real processes, in Rust only.

Two processes shared one store through nine rescues, and were killed and paused. At the end both listed 298 of 385 items as `Lost`, though each was in the history once.

By reading, a merge takes the other process's items, which may be `Sent` in a tenure that this one has not heard of, but not its chain. A review then takes that tenure for a branch that was left.
