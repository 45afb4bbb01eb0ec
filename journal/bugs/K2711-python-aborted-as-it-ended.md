# K2711: Python aborted as it ended

**Fixed.** A tester, which was a model, found it (`clients7/07`, `08`, `field7/03`).

**Cause.** The library's threads went on calling into Python, for a store or to wake a caller. An interpreter that is ending unwinds such a thread, which Rust does not allow.

**Fix.** The package ends those threads at exit, and waits up to 30 s for a store's call that is under way.

**Test.** `test_a_program_ends_cleanly_and_its_forked_worker_fails_at_once`.
