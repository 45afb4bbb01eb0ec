# K524: a renewed mandate made each start fold a dead copy

**Fixed.** `replica/src/driver/tests.rs` tests it.

K250 came back on a busy machine: replicas that a copy of 150,000 circles had killed were killed again at each start. The script had seemed to pass, but only because a member's quota now refused its circles.

The first guess was a change to `Deferred`. A profile of the start showed `apply_before`, and the log a `Mandate` between the runs: the owner's client renews it during a slow copy, and each one folded all that came before.

| Option | Verdict |
|---|---|
| Defer mandates too | If an earlier run had failed and dropped the copy, the other replicas filed that mandate, and this one would not. |
| File it in both cases | Old logs would replay differently. |
| A new step, `Demand`, which does nothing without its copy | Chosen. The proposer already tries again when its step is not taken. |

A log that 0.4.0 wrote still folds at its mandates. So does one with `Erased` or `Foretold` between the runs.
