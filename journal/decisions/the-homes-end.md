# The home's end of a trunk

**Problem.** Only a whole frame counted as life, so a full link was taken for a dead one, and everything on it was sent again. Every request
went to one replica of the authority, which filled while the others idled. A home that alone was cut off could not tell that from an outage. And
the logic had no owner: `Failover` lay under a mutex, beside a copy of its state for requests, a `Notify`, flags, and a count of references
that decided when the trunk closed.

## What was chosen

| Question | Options | Choice, and why |
|---|---|---|
| Who owns the state? | One mutex with wakers, as in quinn. A task that also makes every call. A task that only decides. | The last. A request makes its own call, so no answer is put together behind a batch. It costs two messages and an order for each request. Not measured against the others. |
| What is life? | A whole frame. Any byte. A time limit from the frame's size. | Any byte. A late answer earns a ping, and only a ping that fails, or a whole timeout with no byte, moves anything. Bytes alone would not do: a replica without a quorum still sends headers. |
| When is a request sent again? | Whenever the trunk moves. Only when its replica is lost. | The second. A trunk that returns to its first choice now leaves requests where they are. |
| Where do requests go? | All to the trunk's replica. Each to the least busy. The least busy by a margin. | A margin of 4 requests, and 16 for joins, which only the trunk's replica can answer thinly. A quiet home then keeps to one connection. A spare replica is pinged first, so no request pays for its handshake. |
| Do requests ride with a reopening? | Yes, to save a round trip at a failover. No. | No. A restored server must see the home's heads before it answers, and the target of 500 ms is met without. |
| When is the authority down? | After three tries. When each of its replicas has failed or is silent. | The second. A count took two dead siblings for an outage. |

Gone: the count of tries until "down", the limits on an opening and on a second replica's answer, the flag for a busy trunk, and the count of
references. A probe is now given up after 10 s without a byte. New are the two margins and the schedule of checks.

## What each change gains

In simulated time, with 80 ms between the sites. `slow_links.rs` and `carrying.rs` in the server's tests hold these cases.

| Case | Before | After |
|---|---|---|
| 40 messages of 50 kB to a home behind 1 Mbit/s, where 16 s would do | No event for a minute | 16.1 s, on one trunk |
| 100 first screens of 1 MB at 100 Mbit/s, where 8 s would do | 8.05 s, and a needless opening | 8.03 s and none. Another group's writes take up to 382 ms. |
| A first request to an authority 300 ms away | 3 openings | 1 |
| A first lookup at a hint 500 ms away | Fails | Answered |
| A hint that comes back 3 s after the old authority was switched off | Not asked again | Found |
| The leader or the trunk's replica is killed: the next write | Up to 366 ms | Up to 401 ms |

The second case was much worse on real sockets, where writes waited 15 s. The simulation showed nothing at first, and showed the opening only once a socket's buffer
followed the path, as Linux's does. The last case needed no mending: most of it is a cold handshake, or the election.

Spreading, by itself: `ceiling.toml` at lower rates, on 32 quiet virtual AMD EPYC cores, three runs of each in turn, at `e9f8ac9`.

| Joins a second | Build | Join p99, ms | Commit p99, ms | Authority's CPU a join, µs |
|---|---|---|---|---|
| 5,000 | No spreading | 4,745, 3,072, 371 | 4,871, 2,697, 338 | 1,043 to 1,100 |
| 5,000 | Margins of 4 and 16 | 310, 199, 154 | 339, 203, 140 | 1,075 to 1,104 |
| 5,000 | Margins of 4 and 4 | 1,012, 166, 142 | 928, 167, 145 | 1,061 to 1,084 |
| 5,000 | `c44e03b`, with its own lab | 157, 150, 86 | 131, 138, 65 | 905 to 938 |
| 7,000 | Margins of 4 and 16 | void, 1,712, 2,466 | void, 1,897, 2,713 | 826 to 846 |
| 7,000 | `c44e03b`, with its own lab | 503, 261, 174 | 381, 225, 121 | 757 to 790 |

The two margins for joins cannot be told apart. **The first release is still faster.** A join costs the authority 5 to 19% more than it did there, and at
7,000 a second its six cores are full. That was not profiled. An earlier series at 7,000, with and without spreading, was void in all six runs.

## A home that is cut off

A few users fetch the authority's signature over the home's nonce. If one brings it and the home still cannot get through, the rest go direct.
It took three tries to say "a few" and "still".

| Rule | What happened |
|---|---|
| Each replica asks three tails and three requests, every second | 27 connections a second from one home, at an authority that is already in trouble. Now a home asks three users, and then one at 2, 4, 8 and every 16 s. |
| Cut off, if one more try at each replica is a timeout late | Said after 2.2 s. But an authority that has just woken is swamped, and may answer a user, who waits 2 s, before a home, which waits 180 ms. A test shows that; no run on real machines was traced to it. |
| Cut off, if no byte comes for 2 s | Tails took 5.2 s to go on, where the target is 5. |
| Cut off, if no byte comes for as long as the outage has lasted, from 1 to 10 s | Kept. A signature at the first check means that the authority never went away. A late one means that it has just come back. Said after 2.2 to 2.5 s, and tails go on after 4.2. |

With fewer checks the simulated crowd left one connection at the authority. The first guess was the home's backoff after a probe is given up. That wait was
needless and is gone, but the cause was in the client: a probe that was called off in the same instant dialled after its hang-up.

### A cut under a quiet group

Only a ping shows that a quiet trunk is cut, and it is sent every 5 s. The times are the last of 20 tails, simulated, with the cut at 12 moments. The processor time is
that of 20 idle servers with 1,254 tails, over 20 s, in separate runs on a busy machine.

| | Tails go on after | Processor time, s |
|---|---|---|
| A ping every 5 s, which was kept | 3.8 to 8.5 s | 32, 34, 40 |
| Every second | 3.8 to 4.7 s | 42 |
| Every second, only at the authority (`8d44961`) | 3.8 to 4.7 s | 47, 38 |
| The same, with four in five an empty `Change`, which needs no quorum | 3.8 to 4.8 s | 40, 39 |

The third meets the aim. But an idle trunk's replies then come to 617 kB a day, and a test holds them to 200 kB, which allows no more than a ping in 3 s. That bound was left as it is.

## Left

- A cut under a quiet group takes up to 8.5 s to mend, where the aim is 5: see below.
- Life is counted for a replica, not for a connection. A request on the one dead connection of a pool waits for the transport to notice, or for its deadline.
- A replica that sends headers but is stuck keeps its trunk until it refuses the ping.
- Only the trunk's replica has the home's card, so a group learns it from the next request that goes there.
