# K630: a light reader that crashed keeps lost messages

**Closed** by [telling of losses](../decisions/after-a-loss-tell.md). Every loss is told, so the event for a loss of nothing is now the rule. What follows is the state before that.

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

## A loss of nothing

**Fixed** for an open session. It was also fixed for any reader with a store, and that part is undone: it caused [K1300](K1300-a-resumed-reader-misses-a-loss.md) and K1302. That price stopped being small once a power cut could lead to a declared loss: `tail` warned, and the page raised a notice.

A hole is now told only if a verified head is lost, or nothing bounds what the application was shown.

| Option | Outcome |
|---|---|
| Go by the cursor | It is this bug again. |
| Have the server say that nothing was lost | After a power cut it cannot know. |
| Store the heads before each event | Exact, but one sync for each frame, which a busy tail cannot keep up with. Not built. |
| Mark the store while a session is open | Most programs end with theirs open, so the mark would nearly always stand. |
| Count in the store the processes that have read on since they last saved | Chosen. Any save takes its own process off the count, since the saved heads then cover all that it has shown. |

The page raises its notice on `Lost`, and otherwise only if the server has changed.

**What stays.** `Lost` still comes for a loss of nothing to a reader who resumes, or whose store has a process that read on and did not save, until that loss is past.
Their saved state is the same as in step 2 above, where the event is needed. The loss slot is a commit, and is shown as one. The expected failure is in `known/told_losses.rs`.

**Costs,** not timed. Up to one more update of the store for each save.

**Tests.** `whole/empty_losses.rs` and `empty-losses.test.ts`, both seen to fail, and one in the page's `losses.test.ts`. TypeScript's test of a rescue expected the needless event, and now expects none.
The page at first raised its notice again after a quick reload, since `Lost` comes until the cursors are saved. An older test caught that.
