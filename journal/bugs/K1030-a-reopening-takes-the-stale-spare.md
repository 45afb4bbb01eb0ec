# K1030: a reopening takes a standby's spare, and erases its newer copy

**Fixed.** Found by the second tester who checks a record, a model, on real processes. A standby that was far behind set its copy aside, took a new one for a handoff, and promised. The source died at the freeze. `rescue` went on from the old copy, with 0 of 10 messages.

**Cause.** `View::stopped` ranked copies by their ids, and a spare has the highest.

**Fix.** A spare ranks below a whole copy of its tenure, and above a torn one. A rescue takes a promised copy. Erasing the spare at the promise would have left nothing if the handoff is then aborted.

**Test.** `a_rescue_takes_the_copy_that_was_promised_and_not_the_spare_beside_it`.

The first version also preferred a promised copy that lacked a circle of the spare. An older test in `cuts/tests.rs` caught that.
