# K1035: an abandoned promise is held for good

**Fixed.** Found by the second tester who checks a record, a model, on real processes. A target died after its promise, the source aborted, and the target returned from one disk. `status` failed, retracted text stayed, and no command helped.

**Cause.** A held copy no longer asked its source for the attempt's fate.

**Fix.** It asks, and is dropped on the word of a source that serves on. A standby keeps its copy, and is fed again.

**Test.** `a_promise_that_was_abandoned_is_not_held_for_good_by_a_restored_target`.
