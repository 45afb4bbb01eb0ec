# K2020: a home's replicas relay a group in a circle

**Fixed.** Found by the simulation's seed 18 at `b94e7ce0`, where a tail stayed one commit short for good. It was blamed on [agreed heads](../decisions/agreed-heads.md), which only moved the draws.

**Cause.** A group's trunk belongs to the replica at a hash modulo the length of the list of replicas, and the others go through it. Each reads that list at its start. While replicas are added or removed, two run with different lists.
In the seed, replica 0 went through 2 and 2 through 0. Each stated its readers to the other without end, and neither had a trunk to the authority. Tails said `Idle`, until a spot check. Requests were answered, since they carry their sender's choice.

**Fix.** A replica names those that it ranks in each call to a fellow, and one that ranks others refuses. The caller then goes on as it does past a dead fellow. During such a change a stream may cross to the home twice.

| Option, weighed on paper | Why not |
|---|---|
| Rank on a fixed circle, as consistent hashing does | With four or five replicas one would still carry a third of the groups. |
| Jump hashing for the owner, and then by number | With the new replica down, the others go in a circle again. |
| Follow the caller's owner for readers too | A replica has one hub for a group, with one source. |

**Test.** `rearranged_homes.rs`, seen to fail.
