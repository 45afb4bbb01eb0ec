# K531: unread counts were wrong after a purge or a return

**Fixed**, before any release had them. Each library has a test, "a count leaves out purges and own messages…".

| Fault | Cause | Now |
|---|---|---|
| After one retraction TypeScript counted 1,099,511,627,778. By its code, Rust counted 0 once a marker had passed a purge. | Format 3 counts purges again in the high bits of a header's `messages`. The inbox took the field whole, and no test of it had a purge. | Both count messages less purges. So a stream's retention puts no badge on it either. |
| After a removal from a group and a return, its count stayed null. | The counter had ended. | It waits until the user's `Group` opens a session or commits, and tries again. That takes no timer. |
| A user's own message was unread. | Headers count everyone's. | Those among the device's kept commits are subtracted. If nothing else is unread the marker passes them, so that other devices agree. |

Moving the marker to each own message would be simpler. But a message that was written offline would then mark all that had arrived meanwhile as read.
