# What the lab records, and how it is judged

## The problem

One run may make 200,000 joins, 30 million tail deliveries, 150 million paged slots and 5 million writes. A
record of every slot that every client saw would be gigabytes, and writing it would slow the clients that are
being timed.

## Options

| Option | Size for 180 million slots seen | Verdict |
|---|---|---|
| Every slot with its id | about 8 GB | Not tried. |
| Checking as clients read, against one shared table | none | Not tried: a lock on every delivery, no merging across machines, and no history to plant faults in. |
| Runs: bounds and one id | about 100 bytes a run | Chosen. |

Ids are chained and clients check every link, so one id stands for its whole run. That id must be one that the
checker knows. It keeps one id in 64 of the starting history, and a run is marked at the last such position in
it. Ids are compared only at equal positions, so 32 bits do: a fork goes unseen once in four billion.

Withheld slots would undo the saving, since a scattered expiry makes a range of every tenth slot. Every
machine knows what had expired at the start, so a run lists only the slots that differ from that.

The lab does not predict the streams. Joins are signed inside the client library, and seals and removals by the
authority. So each owner reads their stream after the drain, and the model folds that, after checking that each
message, setting and purge in it is one that the generator sent.

## Leaks in raw bytes

Gate 9 searches every response for each circle's id, name and content. Messages start with a 16-byte tag of
their stream, so all three are marks of at least 16 bytes. Any such mark covers one aligned 8-byte word of the
response, which makes the search one filter lookup for every eight bytes. The first filter was 2 MiB, and the
search took 5% of the generator's time.

## Wrong guesses, and bugs found

- A refused entry was first counted as a violation if it turned up in a stream. It did, in two runs of nine
  with heavy churn: a kick of someone in mid-join was refused, and the same entry was committed. The likely
  cause is a second copy sent to another replica, arriving after the join. A refusal is not remembered, and
  none of the twelve gates asks that it be, so the report now notes it.
- The lab's own cursor for a newly added circle started at the head and was moved back when the first slots
  came. A session that reopened in between then looked like a repeat. Found by a seed with many circle changes.
- Twin runs differed by two heartbeats. A new tail was sent the last heartbeat that its feed still held, and
  whether there was one depended on who else had been reading. The server no longer sends it.
- A writer whose home and former authority were one server, killed for good, had no address left. It is now
  given a member's home, as a joiner is.
