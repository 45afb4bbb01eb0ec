# A loss waits beside its copy

**Problem.** [Storing a loss before showing it](store-a-loss-then-show-it.md) began the tenure at once. The standby was then fed no more, clients were given the record, and polling showed it at any later time ([K926](../bugs/K926-a-failed-rescue-fires-later.md)).

| Option | Result |
|---|---|
| Let the waiting tenure lapse after some minutes | The old server can return sooner. The copy is spent either way. |
| Erase the waiting tenure when the old server returns | A server that will not let go could take the standby's only copy away. |
| Store only the record and its key, and begin the tenure once a witness has the record | **Chosen.** The copy goes on being fed, so even a record that turns up late loses only the lag. |
| Never show it unasked | Built first. A rescue that a power cut had interrupted then no longer finished by itself. |
| Show it unasked if every witness answers, none has a later tick of the old server's, and that has not fed the copy | **Chosen.** A tick is signed, and witnesses keep them anyway. |

**A wrong guess** was that a stored loss can be forgotten once the owner has signed something else. In one of the four seeds of `Partitions` a witness filed it in the same moment, and the branch had no copy to be settled from.
So a dismissed standby whose record may be filed keeps its copy until the authority is known to have all of it.

**Costs.** With any witness dead, an interrupted rescue needs the owner's repeat. Ticks come every 10 s, so a server that has been back for less may still be given up. A standby polls the witnesses for as long as it has such a record.
A rescue that is repeated much later uses that record, whose time of the copy is then too early.
