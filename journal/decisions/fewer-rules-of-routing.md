# Fewer rules of routing

**Problem.** Slowness turns a cheap tail into a handshake, a snapshot and a gap, and fourteen rules each brake one path of that. A review, a model's, proposed four in their place. **They were not replaced.** This says what was taken from the four, and what was left.

| The review's rule | Built | Not built |
|---|---|---|
| Lateness closes nothing that is open | [A late tail stays while it gains](../bugs/K2552-lateness-counted-as-lying.md), and [stays when a request goes around](../bugs/K2554-one-late-request-closed-a-working-tail.md) | A tail that moves is still closed before the new one has its snapshot. |
| One gate for every dial but the home's | A turn is [kept](../bugs/K2553-users-bounced-off-a-full-front.md), and the rest from a home follows its trouble (K526) | The gate. Refunds, the separate probe and its grace all remain. |
| The home is the throttle | Delay cuts credit (K2322), and a full link refuses before it fetches | Credit for restatements |
| Direct callers get what homes leave | | All of it |

**Why not.** A probe that is the request itself needs a request with two live ways, in both libraries, under some forty stories with promised times. One build and test of that took ten minutes on the machine at hand, and the measured failures each had a smaller cause.
To delete `Congested` was tried, and [lost](a-queue-or-a-stall.md). The router has gained two kinds of news and one file, so it is larger than it was.

## The two promises above 100,000 members

Both stay weakened. These costs are by arithmetic, for a home with 60,000 readers of a group of a million.

| To restore | Would cost |
|---|---|
| A dead home's tails go direct within 2 s | 30,000 dials a second, and as many snapshots, at an authority that cut about 3,000 a second at each replica |
| A held spot check always goes around its home | 2,700 dials a second while that home is slow, and 11,000 from all homes of a full house while its authority is. They no longer bring snapshots with them. |

## What was seen

One valid run each, on nine cores, with no link-time optimization.

| Scenario | Outcome |
|---|---|
| `extra/stutter.toml` | None of 9,968 tails went direct. Disturbed joins' p99 was 723 ms. Every gate and budget held. |
| `extra/freezes.toml` | Every gate and budget held. One frozen front of two, and a frozen authority, sent nobody direct. A home whose only front or whose replicas were frozen lost nearly all its readers, and had 94% of them back 10 s after. 54 stayed direct, probably for K2552's last part, which was mended afterwards. |
