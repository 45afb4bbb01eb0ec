# K1620: A refill awaits a purge that a loss took

**Fixed.** A model found it under load, on real processes.

A stopped copy withholds what its successor purges, for a purge at its own end. When the group goes back to that copy, the loss takes that index, and lists the texts one later. A replica or a backup that
still had the stopped copy went on from it, refused the loss, and never caught up.

| Option | Verdict |
|---|---|
| Let a loss pass on what is owed, in every import | Wrong for a handoff: a slot may rightly name a purge beyond a loss |
| Copy such a stream from its start | Costs the whole history |
| **The copier forgets what its own base awaits, if the tenure has passed a loss since** | Built. The list of missing texts then rewrites those slots, as it does at the source. |

**Test.** `a_replica_and_a_backup_catch_up_...` in `saved/fuller_copies.rs`, seen to fail first.
