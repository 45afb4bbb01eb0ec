# K1060: a shared store skips what a later copy brings back

**Fixed.** Found by the tester of the page, a model, on real processes. A bot and a script shared a store. After a settlement for the other branch, or a newer backup after an older, the bot never got the kept messages.

**Cause.** A cursor means something only beside the numbering that it was read under, and a merge took each by itself: the newer numbering and the furthest cursor. The next snapshot then saw no change to go back for.
Writing the test showed three more of the kind. A script that had missed the first loss did the same to the stored cursor. So did a Rust reader that saved after its script. And a TypeScript script that had gone back once set the stored cursor back at each save, so all came again.

| Option | Outcome |
|---|---|
| Go back when a merged numbering parts from ours, as the tester suggested | It mends only the first. |
| Take no numbering from a merge | The stored one is still overwritten beside the other's cursor. |
| Hold each side's cursors to the numbering that stands | Chosen. It needs no memory of past rewinds, so it acts once. |

The numbering under the chain's last tenure stands. TypeScript took the higher loss number, and Rust whatever the other had changed.
The first Rust test passed without the fix: its reader had nothing unsaved, so the script's cursor won.

**Tests.** `later-copies.test.ts`, and `a_stored_cursor_goes_back_for_a_later_copy_…`. All four stories were seen to fail.
