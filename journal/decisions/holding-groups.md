# Holding groups after a restore

One backup unpacked as all three replicas passed the start rule, which compares only terms and positions.
In a test, a banned member then got a signed snapshot from before the ban and the purge.

Each log's index now names the replica whose data it is, and the gate counts those stamps. With fewer than
two it has found a loss. The options for what follows were weighed on paper, and only the last was built:

| Option | Verdict |
|---|---|
| Keep the gate shut | Simplest, but accounts and new groups go down too, with no way back yet. |
| A flag on each replica | Holds groups that are founded later, and cannot be reopened group by group. |
| The server proposes a hold command | A survivor that kept running passes no gate, and serves until it lands. |
| **A new term, named in every message, and recorded in the log** | Nothing is published between knowing of the loss and applying its record. |

The hold keeps each tenure's earlier phase, for the command that [reopens](reopening.md) it. A copy that was ready is held too,
since it may have been activated after the backup. A released tenure is not: it still owes its seals.

A false hold is as bad as an outage, and three orderings could cause one:

- A new log whose third replica had not stamped itself yet, when another lost its disk. No entry is now made
  until all three have.
- A refilled replica that served before its stamp was durable. The stamp comes first.
- One answer from before a refill and one from after the next wipe. A loss must be found twice in a row.

A backup from format 1 has no stamp, and takes that of whoever first opens it. Comparing the three
directories would not help, since healthy ones can be equal. So the manual now says to unpack a backup as
one replica only, which is held in either format.
