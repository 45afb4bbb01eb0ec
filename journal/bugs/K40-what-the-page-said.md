# K40: the page showed things that were not so

**Found by** the tester of the page, a model, in Chromium. Each row has a test in `web/test/screen.test.ts`, which failed with the page of `2f16cb8`.

| It showed | Cause | Fix |
|---|---|---|
| A green tail while writes went unanswered, and after they had failed | Only a saved message that the tail lacked counted as doubt. | An awaited receipt counts too. A write that fails unanswered reopens the tail, which then finds the outage itself. |
| The group's members beside a circle's count | One list, of the group-wide stream | Each stream has a `Roster`. A circle's is listed when it is first opened. |
| A list that stopped following under a tall draft | Following meant "near the end now", and the draft moved the end. | It means that the reader has not scrolled up from the end. A list that shrinks goes to its end. |
| No members, for good, after a short outage | The listing was tried once. Offers had the same mistake. | Both are tried until a server answers, as the opening is. |
| A removal's banners after a return; a handoff's in place of an unread one | One banner, which nothing took back | One line for each subject, dropped when that stream opens again |
| No form and a failed check after a ban | A refusal was treated as any error. | It is explained, and the form is shown. |
| A name that the group does not have; a name of spaces | The name came from this browser. | It comes from the member's row. The form refuses a blank one. |

A long topic now scrolls within three lines, which has no test.

**Left as they are.** A former member who is in no loaded commit is "someone", with their key, which is true. An offer shows the name that its circle had when it was made: the
offered user may not read the circle's later state.
