# K1067: a retracted text comes back with a later copy

**Fixed.** Found by TypeScript's seeded test of writes, at seed 30 on a busy machine. The cause was worked out by reading, and the test below then showed it.

A lost message was repeated, and the process died before it stored the receipt. The user retracted the repeat. A later copy brought the first commit back, and the retraction passed for needless.

**Cause.** It sought its text by the position that it named, which the record never had.

**Fix.** Both libraries find the text by its salt. The search also starts where an unanswered repeat may have landed, for a retraction of the first commit and a copy that has the repeat.

**Tests.** The last of `later-copies.test.ts`, seen to fail by the first of those two ways, and `saved/retractions.rs`, which was written with the fix.
