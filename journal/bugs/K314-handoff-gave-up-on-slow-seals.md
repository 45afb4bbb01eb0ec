# K314: `handoff` gave up while slow seals were crossing

**Fixed.** It was never released. A tester, a model, found it with the script `returns/3`, which 0.4.0 passes.

**How it showed.** The seals of 4,000 circles took 39 s over 300 kbit/s, as they do in 0.4.0. But `handoff` exited 8, "its new server has not served you", although nothing had failed.

**Cause.** The source keeps the order's call open until the target has activated. The mend of [K220](K220-a-handoff-waits-for-a-lost-source.md) asks it each second beside that call, and from the release on the answer is a redirect.
The client then dropped the call, and gave the target one time limit to serve. A source that fell silent after its redirect was also noticed late.

| Option | What stands against it |
|---|---|
| Wait for as long as the source has no parcel to give | One that has lost the group says the same |
| Probe with a `Deliver`, which never redirects | It has no way through a home |
| **Probe with a copy of the group, which is replaced once it has been redirected** | A copy of the saved state each second, while the seals cross |

**Tests.** `a_waiting_owner_outlasts_seals_that_take_longer_than_the_time_limit` and `a_waiting_owner_learns_that_the_source_is_silent_also_if_it_has_redirected_them`, in `server/parcels.rs`. Both failed first.
