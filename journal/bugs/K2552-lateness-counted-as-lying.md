# K2552: lateness counted as lying

**Fixed for honest homes. Open for liars,** who now escape a promised report: see the cost. That has no expected failure.
A design review foresaw it, and two testers showed it. All were models.

**How it showed.** After a burst of writes, or behind a slow front, readers reported honest homes as `Withheld`, and stayed direct for ten minutes.

**Cause.** A tail that was 10 s behind its spot check was a lie, whatever it was doing. And a home called a tail idle while its frames waited for their turns.

**Fix,** in both libraries (`session/owed.rs`, `owed.ts`). A home says `Waiting` on a tail whose frames wait, or that is being backfilled.

| 10 s after a check's answer, the tail | Then |
|---|---|
| Has gained nothing in the last 5 s, while its home went on as if all were well | `Withheld`, as before |
| Has gained nothing in all 10 s, and its home was silent, or told of a wait or an outage | The reader goes around the home for 30 to 60 s, and reports no lie. |
| Is gaining | It stays open, and the session says that it is not `Reachable`. The reader goes once it gains nothing for 10 s, or after 40 s. |

So an application is still told within 40 s, and a home that gives nothing is left as soon as before, whatever it says.

A first version still blamed a home that froze just after a check. That is probably why `extra/freezes.toml` left 54 of 7,320 readers direct.
With these rules nobody left eight homes after a burst of 15 s, but their tails took 70 s to come within 5 s again, on a tenth of a core. So a home's budget for full tails now doubles once it has been used up for 5 s.

**Tests,** in `whole/spot_checks.rs`: `a_home_that_freezes_just_after_a_check_has_withheld_nothing`, `a_home_that_falls_twenty_seconds_behind_and_catches_up_keeps_its_reader`, and `a_home_that_swallows_messages_and_says_that_they_wait_is_left_as_soon`.

**Cost.** A liar that trickles, or says to wait, is no longer named or avoided for ten minutes, since no reader can tell it from a slow home. One that trickles is left up to 30 s later.
An honest home is still reported if its own trunk brings nothing of a stream for 5 s while it answers checks, since it does not know that it is behind.
