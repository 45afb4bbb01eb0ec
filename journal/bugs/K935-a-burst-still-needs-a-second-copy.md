# K935: a burst still needs a second copy

**Open.** Found by reading, by the model that fixed [K922](K922-one-retraction-strands-a-standby.md).

A standby that lacks over 8 MiB of one second sets its copy aside, and makes another. So does one that is over 8 MiB short of a purge that [it may not owe](../decisions/a-standby-may-owe-purges.md).
With no room for both it stays behind, and the first copy keeps purged text. Dismissing it and naming it again frees the room.

Nothing was built. Purges that are sent ahead could be judged and taken by the first copy too. Cutting within a second needs the order between streams, which is not kept.

The expected failure is in `known/lagging_standbys.rs`.
