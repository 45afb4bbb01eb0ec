# K2460: a server that is paused with its clocks gives receipts beside a rescue

**Open.** Found by a tester, a model, on real processes. All replicas are paused with their clocks, and the group is rescued. They wake while still cut off from the standby and the witness, and give receipts for what is left of their lease. Those are lost.

**Cause.** A lease runs on the server's own clocks, and nothing on the machines shows such a pause.

**Tried:** each request waits for a round of leases that was asked after it came. The code is in [`fresh-leases.patch`](../decisions/fresh-leases.patch), under `FRESH`. On simulated time, each message to or from the standby and the witness waited 40 ms:

| | A write | Rounds at the witness in 30 s, idle | With 20 writes to a hidden circle |
|---|---|---|---|
| Leases on a timer | 4 to 7 ms | 60 | 60 |
| A round for each request | 170 to 174 ms | 60 | 130 |

It was not kept. Every join would cross the wide area again. And a witness may be a member's home, which could then time each write to a hidden circle: that breaks *Private*. A faster timer shows nothing, but only shortens the window.

The attempt measured only those costs, and was not run against the pause itself. CI has no expected failure for this, since the simulated host cannot stop one machine's timers.
