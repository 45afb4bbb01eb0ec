# K118: an upgrade stops the groups of a server that is well used

**Open. No fix has been tried.** Found by the tester of the limits, a model, on real processes, with a control that passed.

**How it shows.** 0.3.0 held 35,000 circles in 188 MiB of 512, and took writes. After the upgrade every group's sends and joins got `Full`, while `status` exited 0. A purge did not help, nor did a handoff to a server of the same size. A group that fills most of a disk, beside any other, meets the same.

**Cause.** The shares of [K52](K52-one-user-filled-the-memory.md) and [K57](K57-one-member-uses-up-the-disk.md) apply to what is already stored, and nothing shows the footprint beforehand. More memory or disk ends it.

**Worth trying.** Show the footprint and its limit in `status`, fail `status` while a group is refused, and name the remedy in the error.

**Expected failure.** None yet.
