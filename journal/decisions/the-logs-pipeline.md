# The log's pipeline

**Problem.** 2,000 commits a second took three replicas 2.7 cores, and three cores served 2,000 joins a second. [Group commit](group-commit.md) let rounds take all spare processor time.

A round is ten messages, three syncs and some twenty wakings. On a virtual machine each of those runs cold, and the log's threads take 1 to 1.8 ms for a round, whatever it carries.
openraft is about a quarter of that, and HTTP/2 another quarter. So the number of rounds is the lever, and consensus stays a library.

## A beat that replicas share

[The first beat](one-beat.md) was the leader's. A follower's batch left at once and waited there, so most commands waited one and a half beats.
Now each replica holds its own batch until the next multiple of the period on the wall clock. The leader waits a quarter of a period at most for those who came on recent beats.

| Option | Verdict |
|---|---|
| Each replica counts from the last round that it saw | Weighed on paper. One that is late makes a round of its own, which moves everybody's next beat, so the leader would have to hold it for a whole period. |
| The leader's answer to a proposal calls for the next | Weighed on paper. Far replicas would wait a second round trip. |
| **A grid of the wall clock** | Chosen. It has no state and no message. Clocks that differ by over a millisecond cost up to three rounds a period, and nothing else. |
| The runtime's timers | They round twice, and are 0 to 2 ms late, so the replicas would miss each other. On Linux a beat is a kernel timer. |
| A period by the rate of commands: 8 ms from 4,000 a second | Tried. Three full cores had 3,300, rounds outlasted the 4 ms, and the log still took an eighth of them. The period now follows how long rounds take. |

Only users' writes and reads wait, and only while the log has 640 a second and some of them overlap. A handoff's steps never do. Nor do replicas that are 4 ms apart or more.
