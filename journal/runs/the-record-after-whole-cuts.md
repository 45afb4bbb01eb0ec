# The record after whole cuts and lent runs

A model that had written none of it ran the [check from outside](independent-check.md) and the simulation on the redesigned copy, backfills, light trunks and screens.
No run showed a lost commit, a leak, or a client that took something false. It found [K525](../bugs/K525-a-false-run-kept-the-remainder-out.md), and traced [K526](../bugs/K526-a-tail-just-after-a-split-goes-direct.md).

The check's groups had been copied in tens of milliseconds, so no fault met a long copy. Nothing named a standby, and no home had only light readers. The parts `copies` and `rescues`, and two rules for readers of messages, now cover those.

## Real processes

Release builds on 32 cores, at load averages of 5 to 220. From the second row on, K525 is mended.

| Product | Part and seed, with its handoffs or losses | Broken |
|---|---|---|
| `2818d805` | `faults --fronts` 61 (7), `switch` 61 (14), `copies` 61 (9), `copies --fronts` 62 (14), `siege` 61 (18), `losses --fronts` 61 (7), `rescues` 61 (9), `stories` 62 | The first five, by the new reading of screens, which called the client wrongly. The crowd, once. |
| `7805a40d` | `copies --fronts` 63 (18), `siege` 63 (24), `rescues --fronts` 63 (10) | 0 |
| `840de2d8` | `faults` 64 (21) | 0 |
| `46f7fd2b` | `switch` 65 (39), `faults --fronts` 65 (15) | 0 |
| `c2b6b53e` | Seed 66: `faults --fronts` (18), `stories`, `siege` (26), `switch` (17), `copies --fronts` (8), `losses` (7), `rescues` (9) | 0 |
| With K548 mended | `rescues` 67 (11) | 0 |

`stories` 61 was stopped, since its mock spoke the trunk's earlier format.

**The crowd.** 396 of 1,600 joins failed, though each had been committed once. The record did not keep the error, and now does. Those clients share one thread, and need about 14 s of processor time.
On a quarter of a core 1,369 of them ran out of time in the same way, and on a quiet machine none. So it is taken for the machine (K70).

## The simulation

| Product | Seeds | Ran | Failed |
|---|---|---|---|
| `2818d805` | From 31,000,000 | 2,473 | 2: K525 |
| | Each of the five special runs, from 31,100,000 | 750 | 1: the judge did not know that lifting the guard is a warrant |
| `840de2d8` | `FalseOverlap` from 31,200,000, and `Fronts` from 31,210,000 | 1,855 | 0 |
| `46f7fd2b` | From 31,300,000 and 31,400,000 | 3,520 | 0 |
| `c2b6b53e` | From 31,500,000 | 5,323 | 0 |
| | The five special runs, from 31,600,000 | 750 | 0 |
| With K548 mended | `Standbys`, from 31,700,000 | 60 | 0 |

## By reading

- **A lent run** is acknowledged only once its lender has applied it. A follower puts its own copy back before it appends, or says that it lacks it, so two disks still hold every byte.
- **A deferred `Demand`** changes only its copy, and each command that reads those demands folds what is deferred first.
- **Under a quota** single writes are repeated, and a failed sync never is.

## Not covered

No group here has the 16,384 members at which loading is spread over cores, or a copy long enough to be sure that the source's replicas share it. No run hit a quota.
The strikes fall on any replica, so one that holds a lent run is hit only by chance. Nobody is kicked or purged in `rescues`. The prying mock follows no stream lightly.
