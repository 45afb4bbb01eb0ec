# K910: a standby that is short of disk takes no purge

**Fixed.** Found by the tester of the operator's tools, a model, on real processes of 0.5.0.

**Steps.** Give each of a standby's replicas a volume of 96 MiB. A member sends a secret and 1,000 messages of 58 kB. The owner runs `purge --author`, and someone sends one more.
225 s later the standby still had the secret, and a rescue lacked the last message. `status` passed at both servers. With 400 MiB all was well.

**Cause.** A purge arrives in its stream's order, and every import before it needs room.

**Fix.** When a standby says that it is full, its source sends the signed purges that lie ahead (`handoff/relief.rs`). [The design and the options](../decisions/a-standby-may-owe-purges.md).
A copy that exists may also follow a new record from the reserve. The source's `status` fails meanwhile, by the feed's duty. The standby's own does not.

**Cost.** The source reads what the standby lacks once more, for each time that the feed begins.

**Tests,** in `saved/lagging_standbys.rs`: `one_that_has_no_room_takes_purges_and_then_catches_up_as_far_as_it_fits`, and `it_takes_a_purge_ahead_of_its_place_only_if_a_moderator_has_signed_that`.
