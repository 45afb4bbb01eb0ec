# K68: Nobody serves a released group while source and target cannot talk

**Partly open.** Found by a model that read the journal and the manual.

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

The argument does not cover an owner who reaches both. Her client now [carries the rest](../docs/protocol.md#parted-servers), while it waits for the handoff or when the order is repeated.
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

## What remains

The owner is away too (`a_released_group_is_served_although_its_owner_is_away_too`, an expected failure), or the source runs 0.3.0. If nobody reaches both servers, the argument above holds.
A member or a home that does could carry as well. That was not built: a target that answered them would show them a handoff before its notice, and every waiting member would draw parcels at once.
