# The lab on many machines

## Agreeing without a coordinator

Machines must start together, and none may take commands from another. A start time on the command line
was the first idea. But setup takes 15 seconds for one scenario and nearly three minutes for another, so a
fixed time either idles fifty machines or voids the run. The end has the same trouble: a server must stay up
until the last final read. So each machine shows its stage to any that asks, and waits for the others. The
same datagrams measure clock offsets and warm the links.

Two things that one process simply knew had to be found out. The end of a handoff is read from the group's
chain. A fault's victim is chosen a second before the strike: a machine that asked a little late would see
the next leader, and kill that too. The merge voids a run in which this happens all the same.

Clients need each stream's length and expired slots, which used to come from building it. None of that
depends on a signature, so client machines work it out in a few seconds instead of signing 50 million entries.

## The record

Lanternfall has 1.9 million writes, and their ids and entry hashes alone, as sent and as read back, would
take 45 MB. A saved write now keeps its id and one byte of its entry's hash, since the id is a hash over the
entry. Entry hashes in the final state keep 48 bits. Times are differences, in steps of 64 µs that are added
to the skew. With byte columns and zstd, the first full run's records took 59.5 MiB. About a quarter of that
is on the one machine that reads the large group back.

## What went wrong

- The first rehearsal failed gate 6 once, and the first fan-out run 1,080 times. The fault was the lab's. A
  closing tail waited for the receipts of its own machine, and the checker held it to those of all. Tails now
  stay open through the drain. The gate is unchanged, and has held in every run since.
- The first fan-out run was void, with the generator 5 s late, and 2,990 visits missed gate 10. Twenty client
  machines could not verify five million deliveries a second. With 31, and tails read at a lower priority than
  joins, the generator kept time and the gates held. That left 11 machines for the homes, whose tunnels filled.
- In the first full Lanternfall, calm commits had a p99 of 298 ms and joins 587 ms, in every period alike.
  The small groups connect thousands of pairs of servers, a new connection costs two more round trips of
  80 ms, and a home took an authority's three replicas in turn. So a lookup and the join after it each paid
  for one. A quiet home now keeps to one replica, and the lab warms the writers' paths.
- The same run copied 113,000 commits a second. The first guess was the target's single apply thread, from a
  misread `top`; its threads together used one core. The socket could carry 44 MB/s and averaged 24, and answers
  came in bursts of four or five. Requests in flight went from 12 to 28.
- A second full run had those three changes, larger tail writes, and 27 machines for the other servers instead
  of 19, so their effects cannot be told apart. Calm commits fell to 180 ms and joins to 358, and the handoff
  from 441 s to 382. Its write pause rose from 120 ms to 242, for a reason that was not looked into.
- Unexplained: in one small run of twelve loopback hosts, on eight cores shared with other heavy work, a
  handoff took 14 s instead of 2.6, and writes then stopped for 29 s after the new leader was killed. Its logs
  were not kept, and it did not recur in any run on separate machines. A follower that was being refilled by
  starved low-priority threads would explain it. See [speed-of-a-copy.md](speed-of-a-copy.md).

## At 1,000 machines

The layout is tested for that many, and nothing else is. Each machine derives three million public keys, and
asks for the chain once a second during a handoff. Each stage costs up to a million datagrams a round, and a
stage's rounds get longer by 0.2 ms a machine. Clocks drifted 29 ms apart in ten minutes and are set only once,
which blurs tail lag by that much.
