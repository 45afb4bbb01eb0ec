# K2708: unread counts in channels were wrong

**Fixed.** Testers, which were models, found three ways (`clients7/11`, `12`, `rules7/10`). A newly followed channel had no count, a newcomer had a `full` channel's whole past unread, and their own message was unread on another device.

**Cause.** Following told no inbox. A channel has no admission, so counts began at its floor. The marker of one's own last message was set only in streams that the device counts.

**Fix.** Following tells inboxes, a count begins at the time of the join, and the marker is set for every receipt. The start takes a binary search for each unmarked channel that was written both before and after the join. A message from the join's own second counts as unread.

**Test.** `channels/counts.rs` and `channels.test.ts`.
