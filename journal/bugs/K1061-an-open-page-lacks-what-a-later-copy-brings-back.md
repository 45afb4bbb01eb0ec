# K1061: an open page lacks what a later copy brings back

**Fixed.** Found by the tester of the page, a model, on real processes. After a newer backup followed an older, the page lacked messages and showed purged text, with its tail green.

**Cause.** The library delivered them. The timeline drops what lies before its end, and set that back only to the last survivor, which lay beyond them.

**Fix.** The end goes back to where the numberings part. The same tester twice saw a tab with no older rows after two quick losses. By reading, a page of rows that was on its way outlived the loss, and a timeline that lost all its rows loaded none. Both now load again. That part has no test.

**Test.** The page's `later-copies.test.ts`, seen to fail.
