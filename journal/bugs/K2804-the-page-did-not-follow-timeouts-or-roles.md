# K2804: the page followed neither timeouts nor, in a large group, its role

**Fixed.** A tester, which was a model, found it (`page7`, 6 and 9).

**Cause.** The page's tail skips those commits. It asked for a timeout only after a refusal, and took its role from a list that is not kept current above 40 members.

**Fix.** It reads its timeout, or as a moderator all, when their root changes, and its own row when the stream's edits do. A timer tells of an expiry.

**Cost.** Each open page makes a small request after a timeout, and in a stream of over 40 after any commit of state but a join: at most one of each kind in 2 s.

**Tests.** `moderation.test.ts`.
