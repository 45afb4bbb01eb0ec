# K1023: many groups outlast the listening

**Fixed in part.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

A reverted source with no witness gave receipts in 17 of 30 groups that it had handed off, at 150 ms. Its successor showed the chains one by one, and it listens for 5 s. They now go 64 at once.

By reckoning, several hundred groups at that distance still outlast it. The source would have to go on listening while it is being shown chains, which was not tried. CI has no test of either part.
