# K120: a Rust call waits behind calls that are not being polled

**Fixed.** Found by the tester of the limits, a model, on real processes, with a control that passed.

**How it shows.** With 1,000 calls parked in a `FuturesUnordered`, another took 5 to 6.5 s at a healthy server, where it had taken 6 ms. None failed. It came with [K36](K36-bursts-outages-and-many-tails.md)'s last fix.

**Cause.** By reading, `place_for_user` counts unpolled calls, and holds a fair mutex while it waits.

**Fix.** A user's call runs on a task of its own until its caller takes the reply (`unattended.rs`). A reply of up to 16 KiB is read whole, which frees its place. A longer one counts as
lasting, so further calls get another connection. Only letting go of the mutex would not do, since 256 parked calls would still hold every place.

**Test.** `a_users_call_does_not_wait_for_calls_that_nobody_polls` hung until its limit without the fix. With 1,000 snapshots parked at a real server, another took 360 to 450 ms without it, and 8 to 9 ms with it.

**Cost.** One task for each of a user's calls, and about 16 KiB for each that is parked. Some 3,000 parked calls with long replies still fill all 16 connections.
