# K68: Nobody serves a released group while source and target cannot talk

**Fixed** wherever the owner, [a member, a home](#members-and-homes-carry) or [a newcomer](#newcomers-and-pings) reaches both servers. Found by a model that read the journal and the manual.

## How it showed

The two servers are parted just after the release. The owner reaches both, and nobody can write until they can talk again.

## Why the two servers cannot end it

Take the last message that lets the target begin, and cut the link as it leaves.

| | The message arrived | It was lost | It was never sent: the source aborted, and the link failed just before |
|---|---|---|---|
| The source has | sent it, and heard nothing | the same | |
| The target has | | promised, and heard nothing | the same |
| Who serves | the target | | the source |

The source cannot tell the middle world from the first, in which to serve is to fork. The target cannot tell it from the last, in which the same holds, and it lacks the last commits too. So in the middle world
neither may serve. One more message only makes another the last. A lease does no better: if the source took the group back after a time, a target that had begun would have to stop by then, and its receipts would be in no history.
It would also let clocks decide who the authority is.

What can be closed without a third party is closed: any replica of the source [that reaches any of the target's](K45-one-replica-strands-a-group.md) finishes the handoff, at the order's addresses or the card's.

## Fix

The argument does not cover an owner who reaches both. Her client now [carries the rest](../../docs/spec/protocol.md#parted-servers), while it waits for the handoff or when the order is repeated.
The target says what it holds, the source answers with the request that it would have sent, and the target imports that by its usual path. No decision moves, and neither server stores anything new.

The parcels name every circle, so they are encrypted between the two tenure keys, which both servers know from the record. They are filled up to fixed sizes, or their length would count the hidden circles.
A source gives none while the target answers its ping, so that nothing competes with seals on a slow link.

Not chosen: to carry the target's word that it has dropped its key, so that the source may take the group back. The source has by then shown the record to readers, who never go back to a shorter chain.

## Tests

In `crates/server/tests/server/parcels.rs`. The first was the expected failure.

- `a_released_group_is_served_while_source_and_target_cannot_talk`
- `the_owner_carries_the_last_commits_and_the_seals_of_any_number_of_hidden_circles`, with up to 2,100
- `an_owner_who_had_stopped_waiting_finishes_it_by_repeating_the_order_on_any_device`
- `only_the_owner_gets_parcels_and_they_show_nothing_of_hidden_circles`

On real processes that were parted at the release, the waiting command ended with exit 0 after 13 s. With that command and one replica of each server killed, a repeated one did after 31 s. Before, it exited 3.
Both audits passed, and the source erased its copy once the link was back.

## Cost

A small call to the target every 5 s while an order waits. Carrying takes about 1.4 MB each way on the owner's link, so below about 300 kbit/s it needs a longer `--timeout`.
The number of rounds shows an owner who carries how many thousands of circles there are.

## The owner was there, and nothing was carried

**Found by** the tester of the handoff's third fixes, a model, on real processes.

| Script | What happened | Cause |
|---|---|---|
| `1-accept-loss-never-carries` | A repeated `handoff --accept-loss` exited 3. | Only the branch without that flag carried. |
| `2-waiting-handoff-stops-carrying` | Once its call to the source had broken, a waiting command exited 8, or once 7. | The retry learnt of the release. That ended the attempt, and the carrying with it. |
| `3-short-timeout-never-carries` | Nothing was carried with a `--timeout` of 5 s or less. | The source waited 5 s for a ping before each parcel. |
| `4-a-link-that-passes-only-pings` | Nothing was carried past a link that lost large packets. | The source gave no parcel while that ping was answered. |

**Fix** of the first three. The client carries until the target serves, and tries once more wherever an order finds nobody serving. Both branches of the command share that step.
A delivery has the source's 5 s on top of its time limit.

When the wait breaks off, the client asks once more for the chain. A first version asked the target. A silent one then held up the error, and `an_order_that_meets_an_outage_has_an_unknown_outcome` failed.

**Tests.** `an_owner_who_has_learnt_of_the_release_still_carries` and `an_owner_with_a_short_time_limit_carries`, both seen to fail without the fix. Only its script covers the first find.
The three scripts pass, with and without their controls.

**Cost.** An order whose source or target is silent can take about one more time limit to fail.

**The fourth stays.** Its test is `a_source_gives_no_parcel_while_the_link_passes_pings`. Taking the ping out was built, and all four scripts passed.
But parcels then compete with the seals on a slow link that both cross, and `the_seals_of_fewer_circles_do_not_flood_a_very_slow_link` failed. So it was undone.
The owner's probe also queued behind a parcel, until parcels took the lane for history.

| Nobody serves a group of 700 circles, in simulated time | With the ping | Without |
|---|---|---|
| The source's link has 64 kbit/s | 28 s | 44 s |
| The target's has | 28 s | 53 s |
| Either has 256 kbit/s | 6.5 s | 8 s |

It could be closed by giving a parcel once the seals have stopped moving. Only the replica that sends them knows that, so it needs a new call between replicas, and was not built.
Parcels that stay equal while the target makes no progress would show the owner when hidden circles are written to.

## What remains

The owner is away too (`with_its_owner_away_too_a_released_group_waits_until_its_servers_can_talk`), or the link passes pings and no seals. If nobody reaches both servers, the argument above holds.

Where a member or a home reaches both, this could be closed, and is not. A carrier could show the target the signed record, which exists only after the release, and the source could give one parcel at a time.
The carrier would learn the thousands of circles, or one bit if others could carry only for a fixed number of rounds. It needs a new rule of access on both servers, and carrying in homes or in both clients.

## A second reader's verdicts

By the same tester, from reading. The text above has been corrected.

| Argument | Verdict |
|---|---|
| The two servers alone cannot end it | Holds, and the lease is rightly rejected |
| Nobody but the owner can carry | Refuted. The reasons given were that others would see a handoff before its notice, and would all draw parcels at once. Neither holds. |

## Does a reopening end it?

At first it did only where the owner acted and the source had a copy. The tests are in `crates/server/tests/server/stranded.rs`.

| Case | Result |
|---|---|
| The owner reopens at the source | Served, with nothing lost, at positions from 2⁴⁰ on. The target does not begin when the link is back, but [keeps its copy](K351-a-target-keeps-its-promised-copy.md). With no witness the order waits for `server reopen --anyway`. |
| The same, but the target had begun and is down | Served. The target's commits are listed as lost, no position is used twice, and it stands down when it returns. |
| The source is restored from before the order, and the owner reopens there | Served. Once she has seen the release she needs `--server`, or the order goes to the target. The advice of `handoff` had left that out. |
| The same, but its operator reopens first | Served, but [not to whoever has seen the release](K350-a-reopening-shuts-out-who-saw-the-release.md) |
| The owner is away | **Not ended.** `server reopen --anyway` lists nothing on either server. |
| The source never comes back, and has no backup | **Not ended.** The target answers the owner's order with `UnknownGroup`, also after it has been restored itself. |

What is missing:

1. **A way with no owner**, which is this bug's main case. After the release the standing order is the target's (`may_declare_loss`), and the target lacks the record. So someone else must carry it, as under "What remains".
2. **A reopening of a promised copy.** `Authority::reopen` wants the group in the directory, where a copy's chain is not, although the owner's request brings the release. `View::stopped` takes only halted and released tenures.
   Both would have to take a promised copy whose key the shown record names. It must then never activate, and `check_copy` may find it torn.
3. **K350 and K351**, so that the way out leaves nobody and nothing behind.

Where the link passes only pings, one trial ended with the target serving and no loss declared. So it showed nothing about reopening.

## Reopening at the target

A promised copy now counts as stopped, and the owner's order reopens it. The tests are in `crates/server/tests/server/lost_sources.rs`.

**With no release known,** which is the likelier case, no record names the target, so the chain refused its loss.

| Option | Verdict |
|---|---|
| Let an owner's order name any server | A former owner could then make a strong rival with a server of her own, from any point at which she owned the group |
| Give the target the release early, sealed | It could begin while the source still serves |
| Make each target a standby for the attempt | A public record before the copy lets members time it, and costs two of the chain's records |
| **The source signs an *entrustment* after the promise** | It rides in a request that is sent anyway, and shows only in a loss that uses it. Any later record ends it. |

If the source had released unheard, the loss is a rival of that release, and both name the target. The source erases its copy once the target shows the loss, and then moves to that branch on the target's word.

**A copy between two cuts** was refused as torn if anyone was in a circle and not in the group. That is a join or half a removal that was lost, and in both cases the reopening now removes them from their circles.

**Still refused:** a copy with a withheld slot whose purge has not come, which needs a pass of several requests after the promise. So is one with only some of its seals whose release nobody has seen, which needs over a thousand circles.

## Members and homes carry

The tester of limits, a model, showed that a member who reaches both servers was not served (the case `limits/14`).

Each replica of a source now pings the target of its release. While that is silent, it gives any member a *summons*: an empty parcel, which the target takes as leave to answer. So the target needs no new rule of access, and nothing shows before the release.
A client asks for one when a tenure that has never answered it is unavailable. The source's leader also sends it by each of the group's witnesses, so a home finishes the handoff with nobody online.

| Option | Why not |
|---|---|
| Members begin at the target, with the record as their proof | During a slow handoff a whole crowd would draw 48 KiB each over the slow link. |
| Send the old tenure's key, so that the target makes the seals | One parcel for any number of circles, but the target could sign as the source. |
| Let members carry only one round | A group of over 1,024 streams would stay unserved, which shows one bit anyway. |
| Send the seals locked before the release, and carry only their key | It would show nothing, but changes the freeze. Not built. |

**Cost.** While the servers are parted, any member or witness can see how many thousands of circles there are. Before, only the owner could.

**What stays.** Nobody reaches both servers, or only a newcomer does. Or the link passes pings and no seals.

**Tests.** `one_history/carriers.rs`. Those of a member and of a home failed first.

## Newcomers and pings

A newcomer now carries by the key of a live invite. To let anyone carry would have been less code, but each parcel is 640 KiB, and the group's id is no secret. The holder of a pass has no invite's key, and so waits for another carrier.

A target that has answered pings for 60 s and has not begun counts as silent. The slowest seals that were measured take 28 s, so parcels still compete with none of those. Asking the replica that sends the seals whether they move would need no time limit, but a new call between replicas.

The two expected failures now pass, in `one_history/carriers.rs`. Where nobody reaches both servers [no fix exists](#why-the-two-servers-cannot-end-it).
