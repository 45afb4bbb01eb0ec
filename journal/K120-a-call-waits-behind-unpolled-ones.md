# K120: a Rust call waits behind calls that are not being polled

**Open. No fix has been tried.** Found by the tester of the limits, a model, on real processes, with a control that passed.

**How it shows.** With 1,000 calls parked in a `FuturesUnordered`, another took 5 to 6.5 s at a healthy server, where it had taken 6 ms. None failed. It came with [K36](K36-bursts-outages-and-many-tails.md)'s last fix.

**Cause.** By reading, `place_for_user` counts unpolled calls, and holds a fair mutex while it waits.

**Worth trying.** Wait for a place without holding the mutex.

**Expected failure.** None yet.
