# K2709: one author's quota failed the others in a writer

**Fixed.** A tester, which was a model, found it (`gates7/01`).

**Cause.** The authority turns whole requests away, and the queue sent a refused batch again singly only if it kept one order for all.

**Fix.** That exemption is gone.

**Test.** `one_authors_quota_fails_no_other_entry_of_a_writer`.
