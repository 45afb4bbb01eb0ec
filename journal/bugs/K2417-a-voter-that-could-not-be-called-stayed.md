# K2417: a voter that could not be called was never voted out

**Fixed.** Found by the tester of K2401's fix (`t-fixes/03` and `04`), a model.

**How it showed.** With zones, a voter whose address was blocked stayed a voter, so a later restart of another stopped the server. So did a dead one whose neighbour waited for it at its gate. No release had this.

**Cause.** It asked the others for votes, or where they stood, which passed for a cut link between two zones.

**Fix.** That counts only for a voter whose calls the leader does not get itself.

**Test.** `voting_out::a_voter_that_calls_the_others_and_cannot_be_called_is_voted_out`, and the one after it.

**Cost.** A link that is cut in one direction votes a zone out, as before.
