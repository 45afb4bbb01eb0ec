# The owner's mandate

One signed word of the owner ends [an order](../bugs/K60-an-order-never-ends.md) and pins [the copy's heads](../bugs/K62-a-source-leaves-commits-out.md).
[The protocol](../../docs/spec/protocol.md#the-owners-mandate) has its rules.

## Why it goes straight to the target

| Option | Why not |
|---|---|
| A time and heads in the `Order` | Released readers could not verify the chain. Heads of circles would be public. |
| A second signed word, carried by the source | It needs an end by some clock. The source can tell the owner any time, and the owner's clock may be wrong, so the owner would have to ask the target anyway. No group could leave a server of 0.3.0. |
| A lease that the owner renews during the copy | A handoff would no longer go on when the command is interrupted. |
| The owner's word creates the copy and its key, with no table | An owner who repeats the command after the copy was dropped would make a second key for the same attempt. The source would release to the first, and nobody could serve the group. |

No other server sees a mandate, so none can keep one, and the target counts its 300 s from its arrival. The source plays no part, so one of 0.3.0 is checked too. Only the target itself can pose as
a release that needs none, and a target that lies would skip the check in any case.

It names the attempt because a withdrawal drops even a promised copy. A withdrawal for the order alone could drop the copy of another device's later attempt, after its release.

Only streams that the copy has the owner in are compared. With any other rule a false head would show the owner whether a circle exists.

## A wrong guess

At first the client waited for the target's answer before it had the source begin. With a silent target nothing was then under way for 20 s. Now the two go side by side, and the offer waits at the target.
The mandate has a task of its own, because a target that was paused got none once the owner's call had failed, and the handoff that should have gone on was declined.

## Cost

- The owner's machine must reach the target. If it cannot, the handoff ends as `Stalled` after 5 to 25 s. If it is only [late](../bugs/K117-a-late-mandate-is-declined.md), the client orders again.
- A program of 0.3.0 sends no mandate, so a target of this release declines its orders. It says only that. The target's log names the upgrade.
- One more call and one more commit at the target, beside the offer. After a failure, one more of each, and the owner's call returns up to 10 s later if the target is silent.
- Data format 3 has the waiting mandates in the root's header, and the awaited heads in a tenure's.
