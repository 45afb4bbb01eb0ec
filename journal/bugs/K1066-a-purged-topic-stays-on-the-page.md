# K1066: a purged topic stays on an open page

**Fixed.** Found by the tester of the page, a model, on real processes.

**Cause.** A purge redrew only the rows of messages.

**Fix.** A row with a name or a topic that a purge reaches is read again. Deciding it on the page would need to know whether the text was in use, which for a circle's creation depends on the roster.

**Cost.** One read for each such row.

**Test.** The page's `later-copies.test.ts`, seen to fail.
