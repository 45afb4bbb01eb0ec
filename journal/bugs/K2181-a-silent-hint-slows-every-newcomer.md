# K2181: a silent hint costs every newcomer a second

**Open.**

**Found by** a quarter of opening night on 56 machines. From 5 s after a provider went dark, each join at each healthy home took a second more: 1,235 ms at the largest, where it had taken 230.

**Cause.** Links name the largest homes, and one was dark. Its vouch lapsed, so each newcomer asked it, and waited the whole second that an answer waits for a hint. A member remembers a silence, and a newcomer has none to remember.

| Option | Verdict |
|---|---|
| Take the word of the authority, the home or the other hints that it is dead, or a vouch that is some minutes old | No join would be slowed. But one honest hint would no longer be enough against a former authority. Not taken. |
| The home says at once that a vouch is missing, so that the wait runs beside the trunk's round trip | It knows that only from another user's answer, which it would thereby show. |
| Ask each hint from the join's start, so that the second runs beside it | Every newcomer would dial the largest homes, which vouches are there to prevent. It would save the join's own 300 ms, and no more. |
| Stop waiting if no replica has taken a connection in 400 ms | Built in `e888ff20`, and deleted. It weakened the promise, and gave up a hint whose name took over 250 ms to resolve. |

With that last option, on `far-phones.toml`'s network under `packets`, at 60 joins a second, one run each:

| A European home's joins: median; p99, ms | Calm | The hint is silent |
|---|---|---|
| Its process is frozen | 269; 507 | 1,281; 1,453 |
| Its packets are dropped too | 262; 413 | 665; 818 |

**The wrong guess** was that the lab's `dark` drops packets. It freezes processes, whose kernel still takes connections, so that change gained nothing on opening night.
A frozen hint cannot be told from a busy one by any sign, so giving it less time weakens the promise as the first option does.

**Tests.** `a_hint_that_takes_no_connection_is_given_its_whole_second` and `a_far_hint_is_heard_although_one_of_its_replicas_takes_no_connection`. The expected failure is `a_frozen_hint_slows_no_newcomer`.
