# A standby signs a roll of the circles in use

**Problem.** A standby whose disks go back has forgotten which circles it saw end, and their commits are erased. It either trusted its source or stayed behind ([K633](../bugs/K633-a-rolled-back-standby-stays-behind.md)).

Only the chosen option was built.

| The source keeps | Verdict |
|---|---|
| The standby's signature for each erased circle | It grows for good, and remembers what was erased. With a bound, an old backup stays behind. |
| Its signature on a digest of the circles in use | The source would have to rebuild that set later, and does not keep when a circle was made. |
| **Its signed list of the circles in use, with the date of its last cut** | Chosen. Only the latest is needed, however far the disks go back. |

The roll is committed with the erasure, so no restore of the source parts the two. It travels with the ancestry, which a handoff and a feed already send.
A standby heeds only a roll from after its own last cut, so an old one cannot take a circle that was made since.

**Cost.** Each erasure of circles commits 8 bytes for every circle of the group. That was not timed.
