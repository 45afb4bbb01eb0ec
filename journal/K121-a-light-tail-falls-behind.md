# K121: `tail --light` falls behind while the roster changes

**Open. No fix has been tried.** Found by the tester of the clients' second fixes, a model, on real processes, with a control that passed.

**How it shows.** At a round trip of 100 ms, with 15 messages and 15 joins a second, the text output showed about 140 of 370 messages in 25 s, the last 18 s late. It came with [K35](K35-stale-and-empty-values.md)'s last fix.

**Cause.** `Names::hold_to` forgets every name at each new roster, and each frame waits for a lookup.

**Worth trying.** Look up the authors of all waiting frames together.

**Expected failure.** None yet.
