# K914: a direct tail at a front is not redirected at a handoff

**Fixed.** Found by the tester who checks a record, a model. The two servers are parted just after the release, and the owner carries the seals. A reader with no home, whose tail is at a front of the old server, is told that the
authority is out of reach, and gets the next message 36 to 79 s late. With no fronts it comes at once. Nothing is missed.

**Cause, by reading.** `carry_direct` in `home/src/proxy.rs` puts the tail on the home's hub, which waits for the next tenure's grants before it sends the chain. A direct tail should end with the chain when its tenure does.

**Fix.** It does so now, as soon as the front knows that the group is at another server.

**Test.** `a_direct_tail_at_a_front_follows_a_handoff_between_parted_servers`, which was the expected failure.
