# K2181: a dark hint cost every newcomer a second

**Found by** a quarter of opening night on 56 machines. From 5 s after a provider went dark, each join at each healthy home took a second more: 1,235 ms at the largest, where it had taken 230.

**Cause.** Links name the largest homes, and one was dark. Its vouch lapsed, so each newcomer asked it, and waited the whole second that an answer waits for a hint. A member remembers a silence, and a newcomer has none to remember.

| Option | Verdict |
|---|---|
| Take the word of the authority, the home or the other hints that it is dead, or a vouch that is some minutes old | No join would be slowed. But one honest hint would no longer be enough against a former authority. Not taken. |
| The home says at once that a vouch is missing, so that the wait runs beside the trunk's round trip | It knows that only from another user's answer, which it would thereby show. |
| **Stop waiting if no replica has taken a connection in 400 ms** | Chosen. A question takes three round trips, so that hint would have been late anyway. |

All replicas are dialled after 150 ms, since the call itself tries its second only after 350. If the first was only far, the other dials are dropped.

**What is left.** Such a join still takes 400 ms more. A hint whose name takes over 250 ms to resolve may be given up although it would have been in time. A frozen process takes connections, and costs the second.
So does any dark hint in TypeScript, since a browser cannot see a connection being made.

**Tests.** `a_hint_that_takes_no_connection_costs_under_half_a_second` and `a_far_hint_is_heard_although_one_of_its_replicas_takes_no_connection`.
