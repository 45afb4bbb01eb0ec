# K29: An order got another's outcome, and a repeat began a second handoff

Found by the tester of handoffs, a model, with the scripts `handoff/06` and `handoff/10`.

## How it showed, and why

An order to a server that was never asked was answered "declined", signed. An attempt's number reserves nothing, another order had taken it, and a tenure kept only its latest outcome.

`guildhall handoff`, repeated as it advises after the handoff had ended, copied the group from the target to itself. It signed a new order without looking at who governs.

## Fix

A tenure keeps its last 16 aborts, each with its number and target. An order that finds none of its own is refused with `HandoffUnderWay`, and can be given again.

The command uses the new `Group::move_to`, which returns the present tenure if the named server has it. `hand_off` still renews in that case, as programs rely on, and so does `--renew`.

## Tests

`an_order_gets_its_own_outcome_and_never_that_of_another`, in `crates/server/tests/server/handoffs.rs`, and the repeat in the command line's `a_stale_invite_leads_through_a_handoff`.
Both were seen to fail without the fix. Both scripts pass, with and without their controls.

## "Handed off" while the group was leaving

Found by the tester of the handoffs' fixes, a model. `move_to` looked only at the chain, so an owner who named the present server during a handoff was told that it was done.

It now sends an order that names no attempt. That begins nothing, and is refused with `HandoffUnderWay` while the group is leaving, by the last release too. Where nothing moved, the command says "Nothing to hand off".
The test is `a_move_to_the_present_server_is_refused_while_the_group_is_leaving`, in `handoffs.rs`, seen to fail without the change. The tester's script passes, with and without its control.

**Left by the last tester**, a model. Naming the present server first prints "Copying the history", which is not so. And by reading, it sends that server a signed order for the next tenure, which never ends (K60).
