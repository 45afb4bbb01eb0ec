# K1622: A reopening passes over the standby's circles

**Fixed for the owner's circles.** A model found it on real processes. [K927](K927-a-reopening-erases-the-standbys-newer-copy.md) compared only the group-wide stream, since the owner hears the outcome.

**Fix.** Each circle that she is in, in either copy, counts too. That tells her nothing that she may not know.

**Open.** A hidden circle's commits still do not refuse the reopening. The standby then keeps its copy, and its `status` fails. To refuse would show her that the circle is in use. The cure for both is that the
server takes what it lacks from the standby before it goes on, which was not built.

**Test.** `no_reopening_passes_over_a_standby_that_has_more_in_a_circle_of_the_owners`, seen to fail first.
