# K935: a burst still needs a second copy

**Open in part.** Found by reading, by the model that fixed [K922](K922-one-retraction-strands-a-standby.md).

A standby that lacks over 8 MiB of one second sets its copy aside, and makes another. So does one that is over 8 MiB short of a purge that [it may not owe](../decisions/a-standby-may-owe-purges.md).
With no room for both it stays behind, and the first copy keeps purged text. Dismissing it and naming it again frees the room.

**Fixed: the purged text.** The source sends signed purges from where the first copy ends, when the standby has no room and every 10 s of a long pass. Each copy judges them by its own state. The test is `full_standbys::a_standby_with_no_room_for_a_second_copy_takes_purges_after_a_burst`, the former expected failure.

**It stayed behind.** `status` fails at the source, and the lag shows it. The lead developer, a model, showed the same for memory: a standby of 512 MiB that was away during 14 renewals of a group with 10,000 circles never caught up. With a copy of 30 MB and a burst of 18, disks of 96 to 128 MiB stayed behind and 144 did not. The same writes over 18 s reached them all.

**Fixed for renewals, and for a burst in one stream.** The source cut only between seconds, since the order between streams is not kept. But a tenure never falls along the log either, so it now also cuts between two renewals. And where a second's commits are all in one stream, it cuts before any message. Neither then needs a second copy.
The tests are in `returning_standbys`.

**Still open: over 8 MiB in one second, in several streams.** That attempt does not reach it, as the expected failure in `known/lagging_standbys.rs` shows.

| Way, on paper | Price |
|---|---|
| Cut at any messages | A rescue could keep an answer and lose its question, a state that the group never had |
| Drop the first copy to make room | Nothing could be rescued meanwhile, and a liar could bring that about |
| Store each commit's place in the group's order | A change of the blocks' format, which must not reach readers, since it counts hidden commits |
| Cap a group's bytes in each second | Three replicas propose, so the cap must be the machine's, which has no outcome for "a moment later" |

## Waypoints

**Fixed, within two limits.** After each 2 MiB that a group with a standby commits in one second, a replica notes where the streams of that second end. Those split the second into moments, between which the source cuts as it does between seconds.

A place for each commit would have changed the blocks, and with them refills, backups and every run on the wire. It would not have removed the second copy either, which is also made for a purge that may not be owed.
Any point between two commands is a whole cut, so replicas need not agree on their waypoints, and no digest or outcome has them. They are stored, and go with a refill.

**Limits.** A log keeps the latest 131,072 ends. A handoff's bulk copy carries none. Past either, a standby that still lacks that second needs a second copy, as before.

**Test.** The expected failure passes, now with a restart of the source after the burst.

**Still open:** over 8 MiB between a stream's own name or topic and its purge, which no cut may owe. The expected failure is in `known/second_copies.rs`.

## Names, and handoffs

**Both fixed.** A stream's own name could not be owed because no loss could list it as missing. That had since been built for stopped copies, so the exception only had to go. And a handoff now carries the group's latest waypoints, up to 16,384 ends, which name streams by their ids for that.
The tests are in `returning_standbys`.

The second copy stays for a standby that lacks a second of over 8 MiB whose waypoints have been dropped, or that 0.6.0 committed. With no room for it, that standby shows its lag until it is named again. Nothing is lost.
