# K611: rescues at once can leave a group stopped

**Fixed.** The tester of handoffs and rescues, a model, staged it as the case `rescue/20`. The record was shown before anything was stored. [Now it is stored first](../decisions/store-a-loss-then-show-it.md).
The test is `an_order_that_reaches_every_replica_at_once_makes_one_loss`.

## In 0.5.0

It is closed for owners' orders at one leader. A replica passes each to its log's leader, which makes one declaration for a group at a time, and has a second caller try again. The test is `devices_that_order_a_rescue_at_once_declare_one_loss`.
By the code, two declarations can still overlap if the leader changes during the wait for witnesses, or if the operator reopens at another replica in those seconds. Neither was tried.

If one order reaches a server again while it still waits for its witnesses, each call signs a loss record with a key of its own. That takes a second device, a repeated command, or a connection that breaks.
A witness files one, and the server's directory may file another. Neither wins, so a call can fail with `Stopped` although the group is served, or the group is not served and a further rescue fails too.

Deriving the key from the order would not do: two restores of one backup would then share a record.
