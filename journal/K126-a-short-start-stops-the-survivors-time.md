# K126: a peer's short start stops the last replica's time

**Open. No fix has been tried.** Found by the tester of the disks' fixes, a model, on real processes, with a control that passed.

**How it shows.** Two replicas are down, and one comes up for 3 s. The server later came back 627 s behind, with `TIME NOT CONFIRMED`. It came with K95's fix.

**Cause.** `Paces::hear` subtracts the uptimes of two different processes, and gets a pace near zero.

**Worth trying.** Forget a peer's pace when it has restarted.

**Expected failure.** `a_peers_short_start_does_not_stop_the_survivors_time`
