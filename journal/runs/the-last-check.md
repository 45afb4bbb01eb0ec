# The last check of 0.4.0

Release builds on one machine of 32 cores. `e96743e` has the last change to the product, which is K221's. `646362b` lacks only that.

| Check | Commit | Result |
|---|---|---|
| Seeds 5000000..5010000 | `3a0ef07` | One failed: K185 |
| Seeds 6000000..6010000 | `5b7fb0d` | One failed: K221 |
| Seeds 7000000..7010000 | `e96743e` | None failed |
| A tester's record of clients under faults, against 139 of 158 promises, 48 of them in part | `646362b` | A first try broke off: two of its processes were killed from outside, and one replica lacked room, probably since a power cut brought the tester's filler back. In the second, 2 of 2,644,260 checks failed. One member of 344 lost their group after a retirement. That was not traced, and looks like K202, K204, K213 or K214. |
| The same, with other seeds | `e96743e` | None of 2,709,704 checks failed. Nothing between the two commits mends that failure. |
| Upgrades from 0.1.0, 0.2.0 and 0.3.0, with profiles and TypeScript's saved state | `e96743e` | All whole |
| The testers' 118 scripts | `646362b` | 110 passed, and 113 with the trigger left out. One failure reopened K56. |
| The same | `e96743e` | 111 passed. Three show K32, K42 and K57. Four could not set themselves up. Their adapted copies passed at `646362b`. |
| `scripts/check-release` | `646362b` | Passed |

| Scenarios, one run each at `e96743e` | Result |
|---|---|
| `smoke`, `faults`, `twins`, `slow-phones`, `home-faults`, `far-failover`, `frozen-tails`, `deep-refill` | Every gate and budget held |
| `long-haul` at 0.1% loss | Every gate held. The calm join p99 was 354 ms, against 300. |
| `deep-history` | Every gate held, and three budgets were missed. A tester used two of the cores. |
| `blackout-small` | Every gate held, and six budgets were missed |
| `four-hundred`, and smaller copies of `blackout-long` and `long-tail` | [Void, with missed deadlines](../bugs/K72-void-scenarios.md) |
