# K1460: past capacity, a join is committed and then refused

**Closed** by the last option below, and a home now asks for short pages when it is full. The room for joins is gone. An answer that passes a home's limit on arriving bytes still ends in `Unavailable`. What follows is the earlier record.

**Narrowed.** Found by a second reader of the manual, a model, who saw that "nothing is half done" had been [reworded](../runs/three-rewordings-read-again.md) in place of a fix. The user is a member, and is told `Unavailable`. A retry ends it once there is room.

**Cause.** An authority, and a home, looked for room for the snapshot and the tail only after the join was committed.

**Fix.**

- Joins' snapshots have a room of their own, a quarter the size of the common one, with one at a time for each reader. While neither has a place, a home passes no join on, and an authority commits none that would leave its user with twelve streams or more.
- At a full authority a joiner always gets short pages, and they are read again if the room has filled meanwhile. With fewer streams such a snapshot is small, and needs no room.
- A joiner whose tail has lost the race for the last place gets the snapshot alone, and resumes.

**Cost.** Up to 64 MiB, or 1/32 of the memory, more of unsent snapshots. While both rooms are full, a home also turns away that group's joins whose answers would have been small. They go direct.

**Tests.** `bounded/crowded_joins.rs`. Its five passing tests were seen to fail first. Nothing was run on real processes.

## What stays

The room is looked at before the commit, and not taken. If joins that are under way together outgrow both rooms, or one reader's share, the last are still refused after their commits. At a home large first screens can do that, as can its limit on arriving answers. At an authority it takes snapshots that pass 256 KiB with short pages.
The expected failure is `a_home_answers_all_the_joins_that_it_has_passed_on_at_once`.

| Option, none of them built | Against it |
|---|---|
| Take room for the largest answer beforehand | A home cannot know the size. At 2 MiB of pages each, only 112 of a group's joins could be under way. |
| Always send a committed join's snapshot | A trunk's 512 joins could hold 1 GiB, and the transport would then close other readers' connections. |
| Answer with the joins' verdicts alone | It would close this, but changes the wire and both clients. |
