# K2351: a lost source cannot become the standby

**Open.** Found by the simulation, in one of 300 seeds with the focus `Standbys`. Nothing is lost, and no position has two commits.

A server dies late in a handoff to its standby, and the owner rescues the group there. The server returns with a record of the handoff, and keeps its stopped copy. That copy's chain ends with the handoff where the group's has the loss, and neither outranks the other.

`Authority::consent` refuses to be the standby of a group whose rival branch it holds, since it could never follow that. So `standby name` fails for as long as the copy stays, and says that the server's operator does not allow it, which is false. In the seed, a handoff to the same server worked.

Any other server can be named. No fix was tried: the refusal needs a reason of its own, or the copy must give way.

The expected failure is `a_source_that_was_lost_late_in_a_handoff_becomes_the_standby_of_the_rescued_group`. The simulation reports it as "the run did not end".
