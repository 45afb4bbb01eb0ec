# K331: A later change of policy passes as the warrant of a floor

**Open.** A tester, a model, found it while trying to refute the limits of [K63](K63-readers-take-false-histories.md). It takes an authority that lies.

## How it shows

A member joins while the history is `full`. Later a moderator sets `since_join`, which leaves that member's floor alone. The authority raises it to their join all the same, and sends the later `Set` as
its warrant. The client takes the floor, until one of its pages reaches that `Set`. Nothing false is delivered, but older history is kept from them.

That is the very story of K63's last expected failure. The test that replaced it passes because its liar sends no warrant, although the owner's signature is in its history.
The stated limit speaks only of a right that was taken back.

## Cause

A [warrant](warrants.md) is bare entries, and no entry signs its position. For a purge or an expiry the order does not matter, since a later right could hide the same. For a floor it does.

## What would close it

| Option, weighed on paper | Why it is not enough |
|---|---|
| A proof of the `Set`'s position | The authority can put the entry wherever it likes, in a history that it shows this reader alone |
| Hold the `Set`'s deadline to the row's `joined_at` | The row is the authority's word too. It would have to come with the member's own signed `Join`, and deadlines leave some slack. |
| Have a `Join` sign the policy that its link states | That closes it, but a change of policy would then end every link, or make joins sign twice |

## Expected failure

`a_later_change_of_policy_is_no_warrant_for_a_floor`, in `crates/server/tests/server/false_histories.rs`.
