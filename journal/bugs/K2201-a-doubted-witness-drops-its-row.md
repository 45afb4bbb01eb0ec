# K2201: a witness that had crashed dropped its row after a handoff

**Fixed.** Found by the simulation, in seed 7100125 of `Standbys`, and traced by a model. Seconds after a handoff the new server died, and the witness lost power. No rescue then worked without `--risk-fork`, although the standby and the witness were up.

**Cause.** A witness drops a row that no standby has used, once a server stops asking about it. [After a crash](K1593-a-witness-that-goes-back-renews.md) each row looked like that, so the former server's last round ended it. The next row had heard no authority, and its word bound nobody.

**Fix.** The row remembers that it had heard the standby.

**Test.** `a_doubted_row_outlasts_the_questions_of_a_server_that_has_handed_the_group_on`, of the row alone. The seed was not replayed, since it holds only on its own commit.
