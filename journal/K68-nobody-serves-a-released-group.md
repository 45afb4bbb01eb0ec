# K68: Nobody serves a released group while source and target cannot talk

**Open.** Found by a model that read the journal and the manual. No code was changed for it.

## How it shows

The two servers are parted just after the release. The owner reaches both, and cannot write for the two minutes of the test. Once they can
talk, the target serves. The expected failure is `a_released_group_is_served_while_source_and_target_cannot_talk`, in `crates/server/tests/known/stranded_groups.rs`.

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

## What a third party could do

The argument does not cover the test, whose owner reaches both servers. Neither way was built.

- **Carry the remainder and the seals.** They name every circle and hold their last messages, so they would have to be encrypted to the target and carried by a client or a home. That is a relay, and a new feature.
- **Carry the target's word that it has dropped its key,** so that the source may take the group back. But the source has by then shown the record and the seals to readers and homes, which never go back to a shorter chain.
  It would have to keep them secret until the target had answered, which adds a round trip to the pause of every handoff. The seals would also have to be taken out of its streams again.
