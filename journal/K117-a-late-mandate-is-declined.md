# K117: a handoff whose mandate comes late is called declined

**Open. No fix has been tried.** Found by the tester of the handoff's fixes, a model, on real processes, with a control that passed.

**How it shows.** The owner needs over 5 s to reach the target, as with slow DNS or a short outage. `handoff` exits 6 and advises asking for a place on the allow-list, 3 times of 3. It came with [the mandate](the-owners-mandate.md).

**Cause.** The client lets the source begin at once, and the target waits only 5 s for the mandate.

**Worth trying.** Have the target answer the mandate before the order is sent.

**Expected failure.** `a_mandate_that_is_some_seconds_late_is_not_reported_as_declined`
