# K2712: Python hung in a forked worker

**Fixed.** A tester, which was a model, found it (`clients7/15`, `field7/04`).

**Cause.** A child has the runtime without its threads.

**Fix.** Calls there fail at once, and say what to do. New threads in the child were not tried: the parent's locks and queues of parked threads are copied in whatever state they had.

**Test.** `test_a_program_ends_cleanly_and_its_forked_worker_fails_at_once`.
