# K1622: A reopening passes over the standby's circles

**Fixed for the owner's circles.** A model found it on real processes. [K927](K927-a-reopening-erases-the-standbys-newer-copy.md) compared only the group-wide stream, since the owner hears the outcome.

**Fix.** Each circle that she is in, in either copy, counts too. That tells her nothing that she may not know.

**Open.** A hidden circle's commits still do not refuse the reopening. The standby then keeps its copy, and its `status` fails. To refuse would show her that the circle is in use. The cure for both is that the
server takes what it lacks from the standby before it goes on, which was not built.

**Test.** `no_reopening_passes_over_a_standby_that_has_more_in_a_circle_of_the_owners`, seen to fail first.

## The rest

**Fixed.** The owner's order with no server named now has the stopped server fetch what its standby has beyond it, in any stream: commits in whole cuts, checked and folded as in any copy, and the texts of damaged blocks. Her answer is the same whether or not there was any.

| Option, on paper | Verdict |
|---|---|
| Always have the standby rescue | The server's copy may be the newer one, and the choice between them would show a hidden circle. |
| Turn the stopped tenure into a standby's copy, and run the feed backwards | Its key, its halt and its number would all have to change, and change back if the standby died. |
| Fetch in every case, and never refuse | It takes a round trip for each 256 KiB. Where her own streams show that the standby is newer, a rescue is at once. |
| **Refuse for her streams, and fetch the others** | Chosen |

It takes nothing if the standby lacks one of its heads: the histories have then parted, and the standby keeps its copy. A lying standby can add entries that members have signed, as it could at a rescue, or drag the fetch out. Naming the server goes on without it.
How long the order takes shows how much was fetched, as a handoff's time does (K65).

**A target's copy.** Any later record ended its entrustment, so the loss that passed it over also barred the way back. A `Loss` can now name the place in the chain where the word was given, if another loss has followed. The place is named because a verifier would else try a signature for each record.

**Tests.** `saved/hidden_surplus.rs`, `a_group_goes_back_to_the_copy_of_a_target_that_a_reopening_passed_over`, and five vectors that both clients run.

**A wrong turn.** The standby first chose each request's cut from all that the asker had received, so the cut's end moved on with every request, and none was folded before the last. Past 8 MiB the fetch would have been dropped. A test that cut it short showed that.
