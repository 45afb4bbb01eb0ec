# K1063: the page never tells of a lost leave

**Fixed.** Found by the tester of the page, a model, on real processes. A loss took a retraction and a leave. The user was a member again, with the text back, and the page neither listed the group nor repeated anything.

**Cause.** The page never opened a group that the user was out of.

**Fix.** Each visit asks the last 20 such groups for a snapshot. One that has the user again is listed with a note, and its outbox repeats the retraction. A bound in days was the other option, but a backup has no greatest age.

**Cost.** Up to 20 small requests for each visit, which show those groups' servers that a former member is online.

**Test.** The page's `later-copies.test.ts`, seen to fail.
