# K311: a `tail` that waited for its new home ignored signals

**Fixed.** It was never released. A tester, a model, found it beside [K310](K310-a-tail-skipped-after-a-change-of-home.md).

**How it showed.** The home changes, and then the authority is down. The running tail outlived SIGINT and SIGTERM, by 5 s each, until it was killed.

**Cause.** Tokio never gives a signal its default action back. Only the loop that prints listened for them, and the one that waits for the new home ran outside it.

**Fix.** That wait listens too. `a_signal_ends_a_tail_that_waits_for_its_new_home`, in the command line's `homes.rs`, signals it once it has called the new home.
