# K434: a standby's lag shows its owner when a hidden circle is written to

**Closed.** The lag is now the age of the last cut that the fixed timer or a group-wide commit made due (`Group::shown_cut`). The test of non-interference has the owner ask for it after each round of hidden writes.

In a group where nobody wrote, the lag that `standby show` gives rose to 11 s, and a write in any stream reset it. So an owner who polled it could tell when a circle that is hidden from her was active. A model found it by reading.

The timer alone would have done, as for a loss's time. But a busy group's healthy standby would then show up to 11 s too, and the owner sees the group-wide stream anyway.

The first test passed with the bug in place. It asked after the other probes, whose refused writes also cause a cut.
