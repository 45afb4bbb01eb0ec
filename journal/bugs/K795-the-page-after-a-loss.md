# K795: the page after a loss, in an outage, and between groups

**Fixed.** Found on screen by the tester of the page, a model.

| What showed | Cause | Now |
|---|---|---|
| A lost join strands the member | The page took any refusal for the end, and dropped the group from its list. Only an open session offered lost commits. | It tells of the loss, offers the join, and loads again after that. |
| A row says "provably removed" after its purge was lost | Only rows at lost positions were dropped. | Such rows are read again. |
| A lost circle is "a create" | The kind's name was shown. | Each kind has words. A circle that can no longer be repeated says so. |
| A reload in an outage hides waiting messages | The outbox was drawn only after the first screens. | The outage's banner names them. |
| A draft goes when another group is opened | That loads the page anew. | Drafts are in the tab's `sessionStorage`, by user and stream. |
| A banned user is told to get an invite; a dead invite speaks of a circle | The authority gives one answer for several causes. | The words fit all of them. |
| The name is empty after a restore | Only the form set it. | It is taken from the user's row. |

A message that was lost with its retraction is settled by the record of writes.

**Tests.** `lost-places.test.ts`, with a restart of the browser and a tab that is made to report itself hidden, and `drafts.test.ts`. The last two rows, and the words for a circle that is too late, have no test.
