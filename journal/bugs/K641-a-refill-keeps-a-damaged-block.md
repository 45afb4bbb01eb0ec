# K641: a refill keeps failing on a block of its own

**Open.** Nothing is lost or answered wrongly, and the other two replicas serve. Found by the simulation, in 1 seed of 10,000:

    guildhall-sim --seed 13006317    # at 7752d3a9

A replica started on an old disk, and a bit flipped in its first sealed pack. Its refill then failed twice a second, for the 84 s until the run ended, from either peer:
"cannot fetch the state: the store is damaged: a block cannot be read". The log said once that the value would be replaced.

The cause is by reading, and not proven. The copier goes on from the blocks that it has stored, and one of those is damaged. `replace` in `upkeep/repair.rs` seeks a block's stream in the applied view alone.
So it would take a block that only the refill knows for state, and fetch nothing. A refill that meets a damaged block should drop what it has of that stream.

The way out should be to start that replica with empty directories. That was not tried here. It has no expected failure: a seed replays only while no timing changes, and the story has not been staged.
