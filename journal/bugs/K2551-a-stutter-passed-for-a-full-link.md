# K2551: a stutter passed for a full link

**Fixed,** but for [K2556](K2556-a-crowds-late-writes-and-a-stall-pass-for-a-queue.md). Found by a tester, a model. It was the likely trigger of the full house's collapse in 0.7.0, where hosts took over half of some fronts' time.

**How it showed.** A front's link lost packets for 0.1 s in each second, and was never full. After 10 s, 5,900 to 8,800 of its 8,800 tails were direct. With 0.6.0, 102 were.

**Cause.** Any eight writes in a row that were 60 ms late made a cut, from the last 30 ms of sending, several times in one stall. With [K2550](K2550-a-pacers-debt-had-no-bound.md), everyone was then told `Congested`.

**Fix.** See [a queue or a stall](../decisions/a-queue-or-a-stall.md). Only a delay that has grown as a queue does sets a limit, and what was cut for a stall is given back. Nobody is sent on unless the queue has come back, and the process uses its rate.

A test of returns alone then showed a limit that stayed at a third of its link for 30 s. A run of late writes had begun, only connections from before it could end it, and all of those had gone. Such a run now lapses after a second.

**Tests.** `a_wide_link_that_stutters_holds_nothing_back_for_long` and `a_limit_for_one_queue_is_soon_gone_whether_or_not_writes_stay_late`, in `flow/src/link_rate/tests.rs`, and `bounded/calming.rs`. `scenarios/extra/stutter.toml` plays it on real processes.

**Cost.** A link that is really full meets its queue a second time, some seconds after the first, before it sends anyone on.
