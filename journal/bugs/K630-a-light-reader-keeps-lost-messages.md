# K630: a light reader that crashed keeps lost messages

**Closed.** A cursor is only the least that an app has seen. So `Lost` now names each whole hole beyond the cursor, from the first lost position to the loss slot, whatever was delivered (`Numbering::lost_since`, with vectors).
That also covers what `Newest` has shown, and a circle whose cursor was never saved. Delivering the loss slot to light readers would have needed a change of skips, and a second rule in every app.
An app may also drop what `Lost` names, crash, and meet a later backup that brings those commits back. So a group with a store is saved before `Lost` is handed over, and then knows to deliver them again.
The price is a `Lost` after a rescue that lost nothing. Both clients' tests of a backup that is restored twice have such a reader.

Found by the rule `appsEndWithTheHistory` in `checks/`, on real processes, in both libraries.

1. A session of messages delivers position 6. The app stores it, and is killed before it saves the group's state.
2. A declared loss takes position 6.
3. The app resumes from its saved state. `Lost` is worked out from the saved cursor, so it comes with too short a range, or not at all.

A full session then delivers the loss slot, on which the manual has the app drop all from `first_lost` on. A light one mostly skips that slot.
So the app shows for good a message that is not in the history, and beside it the author's repeat.
