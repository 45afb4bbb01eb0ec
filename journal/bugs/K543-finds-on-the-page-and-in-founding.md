# K543 to K547: finds on the page, and in TypeScript's founding

**Closed.** A model that wrote neither found them by following the manual, in Chromium and Node, on real processes.

| Id | What happened | Cause and mend |
|---|---|---|
| K543 | A founding with full history that was finished from a stored charter, as the manual says, hid its history from newcomers. | `create` had a default of its own. It now reads the policy from the charter. |
| K544 | A direction override in a member's or a circle's name turned it around, also in the tab's title. | Three places changed text in place, past `quoted`. The test now searches the whole document. |
| K545 | After an upgrade from 0.4.0, every message since the user's join was unread, and each stream opened up to 1,000 messages back. | That release kept no markers. What it had delivered now counts as read. |
| K546 | After one tab replaced the key, another had its messages refused, and told the user to restore from the phrase. | A tab reads the key once. It now reloads when another stores a different one. Its drafts outlast that since K795. |
| K547 | With `WebTransport`, `standby()` had no address to call. | Hints have no web address. It now takes the server, as `rescue` does. |

Smaller: a loss that was declared while the page was closed had no banner. A page that was hosted apart told users to write its own name beside their phrase, and not their home's.
Groups were listed, and chosen for counts, in the order of their ids. The page was blank for the first 20 s of an outage. With 1,300 unread messages, the line "New" stood at the 251st.

These held: a profile on disk that 0.4.0's own page had made, after an upgrade of its servers (that page stored no unsent messages); two tabs that type at once; a tab that
closes with an unsent message, which the other then sends; a loss of 270 messages and then a gap of 1,300; 120 groups, restored from a phrase; 150 authors' names among 2,100 members.
