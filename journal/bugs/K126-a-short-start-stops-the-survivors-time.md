# K126: a peer's short start stops the last replica's time

**Fixed.** Found by the tester of the disks' fixes, a model, on real processes, with a control that passed.

**How it showed.** Two replicas are down, and one comes up for 3 s. The server later came back 627 s behind, with `TIME NOT CONFIRMED`. It came with K95's fix.

**Cause.** `Paces::hear` subtracted the uptimes of two different processes, and got a pace near zero.

**Fix.** Each letter names its sender's process, and a pace is measured within one. To go by a falling uptime is not enough: here it rose, from one short run to the next. Nor can a long silence stand for a restart,
since that is how every peer looks to a clock that runs fast.

**Test.** `a_peers_short_start_does_not_stop_the_survivors_time`, which was the expected failure.

**Cost.** 4 bytes in each letter.
