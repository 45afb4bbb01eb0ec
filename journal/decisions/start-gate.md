# A gate around openraft

## The problem

Raft trusts a voter's disk, and a replica cannot tell an old or empty disk from a good one. The
start rule (listed in `crates/log/src/gate.rs`) closes that hole. The question was how to impose it
on a library that knows nothing of it.

## What openraft's source showed

| Found | Done about it |
|---|---|
| Its default vote lets a higher node id override a vote in the same term | The one-leader-a-term variant. A spent vote is a vote for a replica that does not exist: it refuses every candidate of that term, and still follows the winner |
| A leader commits on its two followers' word, before its own sync | The network layer holds a follower's acknowledgement back until the leader's disk has that entry |
| A former leader campaigns as soon as it restarts | Turned off |
| A cluster needs an `initialize` call, which a wiped replica must never repeat | The members are the indexes 0 to 2, stated by the state machine and never by an entry. There is no first step to repeat |
| A storage error ends it for good | The write-ahead log retries instead of reporting ([the log's files](log-files.md)) |

Two shapes were considered: keeping openraft running and filtering its messages, or not running it
until the term is adopted. The second was built. While the gate asks, there is nothing that could
vote or acknowledge. Starting again, and recovering from an entry that cannot be read back, are then
the same code: shut openraft down and go round the loop.

## Replacing a replica

There is no membership change. A replacement is a new process with the old index and an empty disk.
If its address is new, the other two need it in their configuration, and so a restart.

Suppose replica 0 is dead for good and replica 1 has restarted. Replica 1 waits for 0, and says so.
Starting an empty replica 0 answers its question with "nothing", and service resumes. That start is
the operator's statement that one disk is lost.

- It is safe if replica 1 came back with its own intact disk. Every acknowledged entry was on two
  disks, and only one is gone.
- It is not safe if replica 1's disk is also old, empty or damaged. An entry that only 0 and 1 held
  is then lost without a sign. `damage_found` in the status shows damage, but nothing can show age.
- The old process must stay dead. Two processes with one index are two voters with one name.

Two empty disks wait for the third replica and take its log. Three empty disks are a new server.

## Evidence

A fixed scenario (two replicas hold some commands, one of them forgets, the other is cut off) loses
nothing. With the rule switched off, the checker reports a lost command and a stale read in it. With
a leader that acknowledges before a quorum, it reports a lost command in another.

The random campaign applies 80 faults a seed: kills, power losses, pauses, two-way and one-way cuts,
full, failing and slow disks, old images, wipes, flipped bits and cut files, with at most one disk
lost at a time. 2,000 seeds on the final code, 2.2 million commands, showed no loss, fork, stale
read, stuck replica or failed assertion. The suite runs 18.

Its one reported loss, in a full-disk test, was the checker's own: it held a replica to commands
that were acknowledged after that replica's read had begun.

A seed repeats exactly only under `--cfg tokio_unstable`. tokio picks at random among the waiters of
a `watch` channel, openraft has many, and only that flag lets the choice be seeded. A channel and a
runtime of our own would have done it too, but only for this crate, and were not built.
