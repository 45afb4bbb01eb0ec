# K766: the page misleads about keys

**Fixed.** Found by the tester of the page, a model. It refuses the user's own phrase, stops the replacing device if one group is down, and opens "Replace" for "Save".

**Cause.** These are three faults of the page itself.

| Fault | Fix |
|---|---|
| An open tab wrote its group back after the site's data was cleared, where it passed for a new user's | A tab lists a group only while its user's key is stored |
| A replacement threw before it reloaded, so the tab went on with the old key | It stores what is left undone and reloads. A banner names the groups until a replacement has reached them. |
| A second tab kept its reminder after the first had saved the phrase | It redraws when the keys change |

**Tests.** One for each in `web/test/keys.test.ts`, in Chromium. All three failed against the earlier page.
