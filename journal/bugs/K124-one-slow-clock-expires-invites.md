# K124: one slow clock keeps joiners out, and then expires fresh invites

**Fixed.** Found by the tester of the disks' fixes, a model, on real processes, with a control that passed.

**How it showed.** All replicas restart, and one host's clock is behind. New invites are dated by it, joins fail, and the invites expire once it is set right, 3 times of 3. No long outage is needed, since an idle log's saved time can be an hour old. It came with [K67](K67-two-faults-lose-commits-silently.md)'s fix for two clocks.

**Cause.** That one clock set the time. Retention was shielded from the later leap, and invites were not.

**Fix.** The time follows the two clocks that agree. The third only disputes their leap: what was written before it is held to be younger by the distance between that clock and the time, until the two meet or the
operator confirms. The start of the dispute is saved with the leaps, as an empty span, so no format changed. A handoff carries it as one more row of `Misdated`.

| Option | Why not |
|---|---|
| Stop all purges during a dispute | A message written after the leap would outlive its retention for one wrong clock. |
| End the dispute when the three clocks agree | If the two are set back, the time is still ahead, and would purge early then. |
| Keep the slow time, and have clients date invites by the claimed one | Clients of 0.3.0 would still fail. With two clocks ahead, an invite would admit people for days after its end. |

**Tests.** In `leaps.rs`, `after_an_outage_one_slow_clock_expires_no_invite`, which was the expected failure, and `a_disputed_leap_ages_nothing_until_the_dispute_ends_in_its_favour`.
The log's test of two clocks ahead asked for the slow clock's time, which is this bug. It now asks the same of the time less the disputed span.

**Cost.** Two clocks that start days ahead move the time again, as in 0.3.0. They purge nothing, but end invites early. If they began 2 days ahead and are set right, `status` exits 0, but handoffs are refused for up to 32 days. The replicas see the same in both cases, and an invite's end is one signed date, so one of the two must lose.
The case with two faults does, and is listed under K67.
