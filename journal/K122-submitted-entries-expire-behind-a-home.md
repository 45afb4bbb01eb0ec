# K122: TypeScript's submitted entries expire in its own queue

**Open. No fix has been tried.** Found by the tester of the clients' second fixes, a model, on real processes, with a control that passed.

**How it shows.** Through an honest home 100 ms from the authority, about 410 of 1,500 submitted entries got `DeadlinePassed` after 165 s, and another write waited as long. Direct, all had receipts in 0.9 s. It came with [K66](K66-a-home-delays-and-reorders.md)'s fix.

**Cause.** `submit` goes through the queue that gives a home one entry at a time, and cannot sign anew.

**Worth trying.** Send one `submit`'s entries together, as Rust does.

**Expected failure.** "entries that are submitted together all commit in time, through an honest home"
