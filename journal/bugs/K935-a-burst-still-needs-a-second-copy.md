# K935: a burst still needs a second copy

**Open in part.** Found by reading, by the model that fixed [K922](K922-one-retraction-strands-a-standby.md).

A standby that lacks over 8 MiB of one second sets its copy aside, and makes another. So does one that is over 8 MiB short of a purge that [it may not owe](../decisions/a-standby-may-owe-purges.md).
With no room for both it stays behind, and the first copy keeps purged text. Dismissing it and naming it again frees the room.

**Fixed: the purged text.** The source sends signed purges from where the first copy ends, when the standby has no room and every 10 s of a long pass. Each copy judges them by its own state. The test is `full_standbys::a_standby_with_no_room_for_a_second_copy_takes_purges_after_a_burst`, the former expected failure.

**Open: it stays behind.** `status` fails at the source, and the lag shows it. The lead developer, a model, showed the same for memory: a standby of 512 MiB that was away during 14 renewals of a group with 10,000 circles never caught up. That case has no test. With a copy of 30 MB and a burst of 18, disks of 96 to 128 MiB stayed behind and 144 did not. The same writes over 18 s reached them all.

Nothing was built for that, for lack of time. Cutting within a second needs the order between streams, which is not kept. A cut at any messages would be a state that the group never had. A backlog on disk would still be folded by one command.

The expected failure is in `known/lagging_standbys.rs`.
