# K2409: a learner could not move the lead

**Fixed.** Found by the tester of one server's core (`core7/13`), a model.

**How it showed.** Large writes through a learner failed for good at a leader that got no large packets.

**Cause.** The leader handed the lead only to the replica that complained.

**Fix.** On a learner's complaint it goes to a voter that can take it.

**Test.** `fitness::so_it_does_if_they_all_come_through_a_learner`.

**Cost.** None.
