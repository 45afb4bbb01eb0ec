# A handoff's copy goes through the target's log

**Problem.** Before it says "ready", the target must have the whole history safe on a quorum, and a
crash of either side must not start the copy again.

| Option | For | Against |
|---|---|---|
| Each target replica pulls files, and the log records only "I have it" | Each byte is written once | The source sends three copies, or replicas need a second replication protocol with its own recovery |
| **Slots are commands in the target's log** | Quorum, resume and ordering come from Raft | Each byte is written twice, and other groups in that log wait behind each command |

We took the second, in commands of 512 KiB, so that the wait is a few milliseconds. How the hashing
later left the ordered step is in [speed-of-a-copy.md](speed-of-a-copy.md).

**Push, not pull.** With the source sending, the pause is the freeze commit, one round trip that
carries the remainder and returns "ready", the release commit, and half a round trip that carries the
seals. A pulling target would first have to be told of the freeze. The source's leader keeps no
progress of its own: a new leader asks the target how much of each stream it has.

**Applying does no I/O.** A retraction is judged by an older slot, which may be on disk. The
proposer reads it and puts the three facts in the command. A damaged block then fails one request,
and cannot stop a replica's log.

**Catching up uses the same import.** A Raft snapshot is only the list of heads. The replica fetches
the slots that it lacks and refolds them, so a replica that is a minute behind copies a minute.

**Seals are ordinary slots** of the same copy. The list of final heads is sent as a digest. So no
message grows with the number of circles, and there is no limit on circles that could reveal them.
