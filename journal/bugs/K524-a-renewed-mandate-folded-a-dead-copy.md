# K524: a renewed mandate made each start fold a dead copy

**Fixed, but for logs of 0.4.0.** `replica/src/driver/tests.rs` tests it.

K250 came back on a busy machine: replicas that a copy of 150,000 circles had killed were killed again at each start. The script had seemed to pass, but only because a member's quota now refused its circles.

The first guess was a change to `Deferred`. A profile of the start showed `apply_before`, and the log a `Mandate` between the runs: the owner's client renews it during a slow copy, and each one folded all that came before.

| Option | Verdict |
|---|---|
| Defer mandates too | If an earlier run had failed and dropped the copy, the other replicas filed that mandate, and this one would not. |
| File it in both cases | Old logs would replay differently. |
| A new step, `Demand`, which does nothing without its copy | Chosen. The proposer already tries again when its step is not taken. |

## Other steps between the runs

`Erased` and `Foretold` folded the copy too. Reading the list of steps, a developer, a model, found `Misdated`, `Inherit`, `Waits`, and any other group's offer to the same log.

**Fix.** Those five change only the copy, so they wait with its runs. The first two still make a checkpoint fall due 10 s after the start, since the log holds text that must go.
Another group's offer needs the copies folded only to count them, so it folds them only if the log has its 1,024. An `Erased` that a standby's spare copy would refuse does not wait, since the spare may be gone later.

**Tests.** `a_copy_that_is_dropped_after_a_start_is_never_folded` and `another_groups_offer_leaves_a_copy_unfolded` failed before. `a_foretold_purge_that_waits_with_its_copy_is_erased_on_time` guards the erasure. It was not run on processes with a limit on memory.

**Open: a log that 0.4.0 wrote folds at its mandates.** The first two options above were weighed again. Filed mandates are in the digest, so either can make an honest replica differ from its fellows and stop.
The expected failure is `a_mandate_as_it_was_once_logged_leaves_a_copy_unfolded`.
