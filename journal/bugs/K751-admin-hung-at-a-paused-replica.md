# K751: `admin` hung while replica 0 was paused

**Found by** the tester of the core, a model: the case `core/09`.

**Cause.** Orders had no time limit, since some take long, and a paused process's kernel still accepts them.

**Fix.** Every command that calls an operator port asks for a sign of life first, and each second while it waits. It goes to the next replica after 5 s of silence, or a third of `--timeout`, and stays with the one that answered. It exits 3 once `--timeout` has passed. `status` keeps to it too.

**Not chosen.** Holding orders to the default of 20 s would end a large server's `reopen` or `writers`, which work today. So with no `--timeout` a replica is awaited for as long as it shows life.

**Test.** `late_orders::an_order_goes_around_a_paused_replica_and_keeps_to_the_timeout`.
