# K772: a reader whose place is lost is not told which commits are

**Fixed.** Found by the testers of the record, the clients and the fronts, all models: the cases `ledger/02`, `devices/02` and `fronts/05`.

A member entered a circle after the backup, and was shown messages. After the restore they got `Lost 0..0` and a removal, and kept the lost messages for good.

**Cause.** Holes were told once, for the streams of the first snapshot after a loss. The same mistake left four more readers untold:

- one who never comes back, since only a member is given a stream's numbering;
- one whose join to the group was lost, and whose `resume` was refused before any event;
- one whose circle was lost whole and made again, which has no hole;
- one who changed branch in a call that had no session, so that the saved cursor was set back already.

**Fix.** Holes are told whenever the user enters a stream. For the rest each stream has a [trail](../decisions/trails.md), which says what is still to be told until the application has confirmed the event.
A user who is out of the group first gets one session with no streams. `tail --resume` prints it, and then fails as before.

**Costs.** In a stream that the user is out of, the range can start early. The cursor goes back to its start, so survivors come again if the user may read them once more.
What 0.5.0 delivered has no dates, and is told only if the user returns.

**Tests.** `whole/lost_stays.rs`, `lost-stays.test.ts`, `cli/lost_places.rs`, the weak reopening in `saved/losses.rs`, and `vectors/trails.json`.
