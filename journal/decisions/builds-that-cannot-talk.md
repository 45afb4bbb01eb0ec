# Builds that cannot talk

**Problem.** One constant versioned the wire, entries, records and links, so the wire had changed
without it. Two builds then met as "server lied: malformed bytes".

| The answer to another version | Why, or why not |
|---|---|
| A new kind of frame or problem | 0.1.0 would call it a lie. |
| An HTTP status, header or path | 0.1.0 would call it unreachable, and a home could not pass it on. |
| **The `BadRequest` that 0.1.0 already sends, with its sentence frozen** | Both directions work with no code kept for it. Chosen. The price is a number read out of text. |

Tried against the 0.1.0 program on loopback, in both directions: a join, a registration, a join with
a home of the other build than the authority, a handoff, and replicas of both builds. Each names both
versions, but for two. A handoff from 0.1.0 says "declined", because that build turns any answer into
"declined" or "stalled". A 0.1.0 replica only says that it waits. In both, the newer side logs it.

| Room for additions | Why, or why not |
|---|---|
| Ignore any trailing bytes | Hides framing bugs, and two additions would collide. |
| A list inside each signed type | Changes stored statements, and a reader must keep bytes that it does not understand. |
| **Numbered byte strings after the value** | Free when there are none. Nothing signed changes. Chosen. |

The price is that an addition is never signed by what it follows. Messages of the replicated log
have no such room: a server's replicas have one operator.

**What failed.** The version byte moved the start of replicas' requests, which the simulation matches
by prefix. Its check that every kind of event still happens caught that.
