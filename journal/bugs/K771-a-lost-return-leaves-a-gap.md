# K771: after a loss undoes a kick and a return, a resume skips messages for good

**Fixed.** Found by the testers of the record and of the clients, both models: the cases `ledger/03` and `devices/07`.

A member had three messages unread, was kicked, came back and read. A restore took the kick back. `history` had the three, and no session ever gave them.

**Cause.** The return's floor raised the cursor, and nothing remembered from where. After the loss it went on from the loss slot.

**Fix.** Each stream's [trail](../decisions/trails.md) keeps the floors that raised its cursor. When a snapshot shows a lower floor, the cursor goes back to where it stood before the lowest floor above that.
Both of its positions go back, so a light reader gets no message twice. A stay that was never read at all had the same gap, and is covered too.

**Costs.** 24 bytes for each rise, and 32 rises for a stream. Past that the oldest two merge, so a loss that reached back so far would give one stay twice.

**Tests.** `what_a_lost_return_passed_over_is_given` and `a_stay_that_was_never_read_is_given_once_its_end_is_lost` in `whole/lost_stays.rs`, and `lost-stays.test.ts`.
