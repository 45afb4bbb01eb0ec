# K2511: the operator's commands give up early, or advise wrongly

**Fixed.** Found by three testers, all models.

| Symptom | Cause | Fix |
|---|---|---|
| `confirm silence` timed out after 5 s, in 21 of 38 tries, whatever `--timeout` said. The work ended with the call. | It was sent as a request that takes no work. | It is awaited like any order, and the replica finishes it in a task. |
| `server reopen` said "nothing was reopened" when its replicas died during the order. | A broken call counted as a no. | An order that was sent and not answered exits 3, and says that it may have been carried out. |
| A host that was rebuilt at its address was told to take a new number, and then to keep the old one. | Neither error knew of that case. | Both name the way that works: the old number and an empty disk. |
| A home of one, or a server with no replica that stays, ended in `EVERY DISK IS EMPTY`, whose advice began a new server. | Newcomers that list only each other are a new server. | The advice and the manual say that one must stay, or that the data must move. |
| A replica that was leaving could not restart. | Its config no longer listed it. | The manual leaves that host's config alone, and the error says so. |

**Tests.** `a_start_that_waits_for_silent_witnesses_shows_everywhere_until_their_silence_is_confirmed`, `an_order_whose_replica_hangs_up_is_not_said_to_have_done_nothing` and `a_change_that_is_a_slip_is_refused_and_one_that_waits_says_for_what`. The last two rows change only words, and have none.
