# K1536: one's own messages are unread on another device

**Fixed.** Found by a tester, a model. A header does not show its author, so only the device that wrote a message could leave it out.

| Option | Outcome |
|---|---|
| Writing marks all as read | It hides others' messages that were never seen. |
| Ask the authority for the user's own | One more request for each change of each count. |
| A marker follows the user's last own message, and other devices read up to it | Chosen. It costs a page only when someone writes without having read. |

A device with no inbox shares no markers, so its messages still count elsewhere. The tests are in both clients' tests of the inbox.
