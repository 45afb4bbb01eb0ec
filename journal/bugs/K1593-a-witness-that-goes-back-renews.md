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
