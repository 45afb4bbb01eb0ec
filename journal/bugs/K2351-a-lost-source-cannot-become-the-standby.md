# K2351: a lost source cannot become the standby

**Open in part.** The refusal now says why, and what ends it, but the naming still needs that step. Found by the simulation, in one of 300 seeds with the focus `Standbys`. Nothing is lost, and no position has two commits.

A server dies late in a handoff to its standby, and the owner rescues the group there. The server returns with a record of the handoff, and keeps its stopped copy. That copy's chain ends with the handoff where the group's has the loss, and neither outranks the other.

`Authority::consent` refuses to be the standby of a group whose rival branch it holds, since it could never follow that. So `standby name` fails for as long as the copy stays, and says that the server's operator does not allow it, which is false. In the seed, a handoff to the same server worked.

**Fix.** The refusal says that the server keeps a rival branch. Its `status` shows the stopped copy, and names `guildhall server drop`, after which it can be the standby. Settling does not help, since there is no dispute: that was the first guess.
The copy does not give way by itself, because it may have commits that nobody else has.

**Test.** `a_source_that_was_lost_late_in_a_handoff_becomes_the_standby_of_the_rescued_group`, which now checks the reason and takes that step. The expected failure is `…_becomes_the_standby_with_no_step_of_its_operators`.
