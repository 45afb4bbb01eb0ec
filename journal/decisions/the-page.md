# The page as a daily client

**Problem.** A model used the page of 0.4.0 in Chromium, and found twelve faults. It had never run in Firefox, over HTTPS, through a front, or after a restart of the browser.

| Fault | Now | Test in `web/test` |
|---|---|---|
| No way back after the site's data is cleared | The recovery phrase had mended it. A bookmark of an unknown group now points there. | `keys` |
| A circle's error stays in other streams | It goes with the choice of another. | `screen` |
| Authors are "someone" | Rows are asked for by author. One who has left is looked for in the last 500 commits. | `names` |
| No count, line or stream on a return | The library's inbox and markers | `unread` |
| Send keeps the focus | It goes back to the box. | `clicks` |
| One failure of `v1/server` is final | It is repeated. | `screen` |
| A retraction is lost offline | It goes through the outbox. | `outbox` |
| A ban reads as a kick | The tail's last commit tells. One who is banned while away gets the same answer as any outsider, and is told only on using an invite. | `screen` |
| No days | A line for each | `phone` |
| Nothing fits at 360 by 380 | Each part has a greatest height, and banners close. | `phone` |
| A renewal reads as a handoff | The two tenures' servers are compared. | `screen` |
| An ignored name, a blank one, text turned around, a list that does not scroll | Each mended | `names`, `phone` |

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where the saved state lives | IndexedDB. The outbox lands a message once only if two tabs cannot both store a signing of it. | `localStorage`, which has no transactions |
| Counts for the open group | The library's inbox, which costs a second tail, of heads only, while the tab is in view | Counting from the open session, which would be a second copy of the rule |
| Counts for other groups | A tail each, except over HTTP/1.1 | Always. Five groups would take a browser's six connections, and no write would leave. |
| Names of those who left | One page of history, which shows purges | Keeping names in the browser, where a purged one would stay |
| Firefox | Debian's, under Puppeteer | Playwright. Its own Firefox is a patched download, and its driver for the ordinary one sends `emulation.setMediaFeaturesOverride`, which release 153 does not know. |

One trap: a group that is kept in a store takes on the stored cursors at each save. The page stores no messages and needs a first screen on each visit, so it begins to keep the group only once its session is open.

## The owner's calls in TypeScript

They follow the Rust client's, with a simpler handoff. The mandate goes to the target before the source is told to begin, which costs a round trip before the copy and none in the pause. So the two cannot miss each other, and nothing is sent twice.
The wait for the outcome is an ordinary request that is repeated while the source answers a smaller one, where Rust has a request with no limit and a watcher beside it.
Carrying parcels between two servers that have lost contact, and overruling a rival branch, are written and have no test in TypeScript.
