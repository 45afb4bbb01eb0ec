# K1593: a witness that goes back renews a rescued group's lease

**Fixed for a witness or a standby that names a witness of its own. With none it is the design's second limit.** Found by a second reader, a model, by reading. A witness whose disks went back to before its word renewed the old server's lease. So did a standby that went back to before its rescue.

**Cause.** `answer_round` did not wait until the server's own start was recorded, and a server with no group recorded nothing.

**Fix.** Rows count as something to record, and no round is answered before the start is. A word and a loss are recorded at once, and not only with the next tick. A rollback then shows, and the hold drops the rows.

| Option | Verdict, by reasoning |
|---|---|
| Drop the rows at every start | It would close the limit with no fourth server. But a witness that restarts while the standby is dead would stop the group, and many have one replica. |
| Hold back only renewals, and give words | A witness that has forgotten a dismissal would let a rescue serve beside a server that needs no lease. |
| Send a word only once it is recorded | Each rescue would need a fourth server. |

**Cost.** A restarted witness renews nothing while its own is silent. Its `status` then fails, and names `server confirm silence`.

**The limit.** A plain restart and a copy of the disks give a server with nobody to ask the same bytes. It must renew after the first, or a restart beside a dead standby would stop the group.

**Tests.** The former expected failure, and `a_witness_or_a_standby_that_goes_back_is_told_so_by_its_own_witness_and_renews_nothing`, which failed first.

## With no witness of its own

**Fixed for an unclean start, which is what a snapshot of a running server gives.** A second reader had called the limit a price, since such a start is now known. Unless the server names a witness, the command that [records it](K1800-a-replica-that-ran-on-was-behind.md) puts its rows in doubt,
and no round is answered before it. A witness then renews nothing until the standby has asked it again, which one that has rescued never does. A standby renews nothing until the witness has shown it no word.

| Tried | What the tests showed |
|---|---|
| Drop the rows, as a restore does | A power cut in a rescue stopped the group for good. And after any crash of a standby or a witness, no rescue from a dead server worked without the risk, since a new row must hear that server. Eight stories failed. |
| **Doubt only what renews** | Chosen. |

**Cost.** If one of the two is dead and the other crashes, the group waits until both are back or a person takes the risk. A clean restart costs nothing, nor does a crash of a server that names a witness.

**What stays is the design's second limit.** A copy of a clean stop is a plain restart. And either may forget a dismissal or a change of witness, and so let a rescue serve. Only the group's server could remind it, and a rescue after a power cut must work when that one is dead, on the same bytes.

**Test.** `a_witness_or_a_standby_that_goes_back_with_no_witness_of_its_own_renews_nothing`.

## The argument for the rest

Take a witness W that names no witness of its own. A standby is alike.

| W forgets | In the other world | What a fix would have to give up |
|---|---|---|
| Its word, by going back to a clean stop | It was only restarted, and the standby is dead. | It gets the same bytes in both. Then a restart of W would stop each group whose standby is dead. |
| A dismissal, or a change of witness | Its power was cut, and the group's server is dead. | Again the same bytes. Then no rescue would work without the risk after a power cut that takes both. |

Naming a witness closes both rows.

**A second reader, a model, refuted this as a limit. It stays open.** The first row is a choice, which goes the other way after a crash. For the second, the group's server could go on needing its lease until both others have stored the change.
That was not built, since a standby is mostly dismissed because it is dead. The group would then depend on its witness for good, and would need two rows to name the next standby.

The expected failures are `a_witness_with_nobody_to_ask_that_goes_back_to_a_clean_stop_renews_nothing`, `nor_does_one_that_goes_back_to_before_a_dismissal_give_its_word` and `a_standby_that_goes_back_to_before_a_change_of_witness…`.

## The first row is closed

A server that names no witness now doubts its rows after a stop in good order too, and the log no longer tells the machine how it stopped. `a_witness_with_nobody_to_ask_that_goes_back_to_a_clean_stop_renews_nothing` passes.

**Cost.** While a standby is dead, a plain restart of such a witness stops the group, until the standby is back or a person takes the risk. The same holds with the two swapped. `a_witness_that_restarts_renews_beside_a_dead_standby_only_if_it_names_a_witness` shows both sides.

## An attempt at the second row

A doubted witness or standby was made to hear the group's server again before any rescue may rest on it. The code is in [`fresh-leases.patch`](../decisions/fresh-leases.patch), under `DOUBT`. Both remaining expected failures then passed.

Four of the other 80 stories of leases and standbys failed, all in `saved/standbys.rs`. With it a standby that names no witness, and restarts while the server is dead, cannot rescue without the risk. That trades one promise for another, and it was not searched by the model or the simulation. So it was not kept, and **the second row stays open**.
