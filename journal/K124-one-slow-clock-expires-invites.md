# K124: one slow clock keeps joiners out, and then expires fresh invites

**Open. No fix has been tried.** Found by the tester of the disks' fixes, a model, on real processes, with a control that passed.

**How it shows.** All replicas restart, and one host's clock is behind. New invites are dated by it, joins fail, and the invites expire once it is set right, 3 times of 3. No long outage is needed, since an idle log's saved time can be an hour old. It came with [K67](K67-two-faults-lose-commits-silently.md)'s fix for two clocks.

**Cause.** `with_dissent` lets that one clock set the time. Retention is shielded from the later leap, and invites are not.

**Worth trying.** Let the dissent hold back purges alone, and date commits by the two that agree.

**Expected failure.** `after_an_outage_one_slow_clock_expires_no_invite`
