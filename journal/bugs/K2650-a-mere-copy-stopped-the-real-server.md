# K2650: a mere copy stopped the real server

**Fixed.** Found by a tester of the operator's tools, a model. Someone founded a group at a trial of a backup. The real server held all its groups, and `server reopen` at the trial then needed no flag. Likewise a standby that was begun on the wrong disks by mistake had its real ones held at their return.

**Cause.** A held server ticked as soon as it had a group, a feed or a lease row. The real one took those ticks for its own lost ones, and the copy no longer looked for a twin.

**Fix.** Until a held server declares a loss, its ticks are [provisional](../decisions/provisional-ticks.md). The tests are in `saved/trials.rs`.

**Cost.** The real server doubts its rows as a standby and a witness once for each run of a copy. It still holds its groups if its log has not switched on set 3, or if a witness of 0.7.0 has kept only provisional ticks.
