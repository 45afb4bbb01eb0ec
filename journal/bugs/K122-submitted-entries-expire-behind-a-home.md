# K122: TypeScript's submitted entries expire in its own queue

**Fixed.** Found by the tester of the clients' second fixes, a model, on real processes, with a control that passed.

**How it shows.** Through an honest home 100 ms from the authority, about 410 of 1,500 submitted entries got `DeadlinePassed` after 165 s, and another write waited as long. Direct, all had receipts in 0.9 s. It came with [K66](K66-a-home-delays-and-reorders.md)'s fix.

**Cause.** `submit` goes through the queue that gives a home one entry at a time, and cannot sign anew.

**Fix.** A home is given one call at a time, with all of that call's entries. Calls still commit in their order.

**Test.** "entries that are submitted together all commit in time, through an honest home" was the expected failure. On real processes, six calls of 250 entries and one write
got 1,079 receipts in 166 s before, and all 1,501, in order, in 1.3 s after.

**Cost.** A dishonest home can reorder the entries of one `submit`, as in Rust and in 0.3.0. Separate calls still take a round trip each, so a thousand of them with entries signed beforehand can still expire.
