# K2704: a bot that was killed at its first start missed commands

**Fixed.** A tester, which was a model, found it (`clients7/06`).

**Cause.** The first read positions were only in memory, so the next run counted as the first, and began at its own first screen.

**Fix.** The first session of a group that has a store saves them before it is returned. That is one more write of the store, once.

**Test.** `a_first_sessions_place_is_stored_before_it_is_returned`, and its like in `shared-stores.test.ts`.
