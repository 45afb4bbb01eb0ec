# K434: a standby's lag shows its owner when a hidden circle is written to

**Open.** A model found it by reading. It has not been reproduced, so it has no expected failure yet.

In a group where nobody writes, the lag that `standby show` gives rises to 11 s. A write in any stream resets it. So an owner who polls it can tell when a circle that is hidden from her is active.

It is a bug and no limit, since the number could come from a fixed timer alone, as a loss's time does.
