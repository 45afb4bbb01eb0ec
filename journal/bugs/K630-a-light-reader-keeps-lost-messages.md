# K630: a light reader that crashed keeps lost messages

**Open.** Found by the rule `appsEndWithTheHistory` in `checks/`, on real processes, in both libraries.

1. A session of messages delivers position 6. The app stores it, and is killed before it saves the group's state.
2. A declared loss takes position 6.
3. The app resumes from its saved state. `Lost` is worked out from the saved cursor, so it comes with too short a range, or not at all.

A full session then delivers the loss slot, on which the manual has the app drop all from `first_lost` on. A light one mostly skips that slot.
So the app shows for good a message that is not in the history, and beside it the author's repeat.
