# K2181: a silent hint costs every newcomer a second

**Open** for a frozen server, which is what opening night has. It is 400 ms for one that takes no connection.

**Found by** a quarter of opening night on 56 machines. From 5 s after a provider went dark, each join at each healthy home took a second more: 1,235 ms at the largest, where it had taken 230.

**Cause.** Links name the largest homes, and one was dark. Its vouch lapsed, so each newcomer asked it, and waited the whole second that an answer waits for a hint. A member remembers a silence, and a newcomer has none to remember.

| Option | Verdict |
|---|---|
| Take the word of the authority, the home or the other hints that it is dead, or a vouch that is some minutes old | No join would be slowed. But one honest hint would no longer be enough against a former authority. Not taken. |
| The home says at once that a vouch is missing, so that the wait runs beside the trunk's round trip | It knows that only from another user's answer, which it would thereby show. |
| **Stop waiting if no replica has taken a connection in 400 ms** | Chosen. A question takes three round trips, so that hint would have been late anyway. |

All replicas are dialled after 150 ms, since the call itself tries its second only after 350. If the first was only far, the other dials are dropped.

With `far-phones.toml`'s network under `packets`, at 60 joins a second, one run each:

| A European home's joins: median; p99, ms | Calm | The hint is silent |
|---|---|---|
| Its process is frozen | 269; 507 | 1,281; 1,453 |
| Its packets are dropped too | 262; 413 | 665; 818 |

**The wrong guess** was that the lab's `dark` drops packets. It freezes processes, whose kernel still takes connections, so this change gains nothing on opening night.
A frozen hint cannot be told from a busy one by any sign, so giving it less time weakens the promise as the first option does.

**Also left.** A hint whose name takes over 250 ms to resolve may be given up although it would have been in time. TypeScript waits the second for any silent hint, since a browser cannot see a connection being made.

**Tests.** `a_hint_that_takes_no_connection_costs_under_half_a_second` and `a_far_hint_is_heard_although_one_of_its_replicas_takes_no_connection`. The expected failure is `a_frozen_hint_slows_no_newcomer`.
