# A home without Raft

## The problem

A home had one or three processes, and one of them owned every trunk, so three carried 1.9 times what one did and a fourth was impossible. A home with a quarter of 250,000 readers
needs *fronts*: processes with no disk and no vote. But `home` used 21 members of `Replica`, and so could exist only beside the logs. This entry is about the seam. **No front exists yet**, and nothing here was measured for speed.

## What was cut

| `home` used | It now has |
|---|---|
| Admission, signature batches, versions, the fan-out and tasks | `Serving`, in a crate that depends on neither `log` nor `replica` |
| The config, with the server's secret key | `Place`: the public key and addresses. A home signs nothing. |
| Views, read-index rounds, filing and memory limits | The trait `Directory`, of ten methods |
| Two listeners that could be set once | A broadcast channel of `Notice`s. A home that lags looks at all its groups again. |
| The logs, to register users and to sign vouches | Nothing. Both moved to `server`. |
| One route to its fellows, divided by four magic bytes | `Route::Sibling`, with one type of request. Logs and replicas have a route each. |
| A request as bytes, which it decoded again in the same task | `Passed`, which becomes bytes only on the wire |

`home/src/tests.rs` runs a home on a directory that is only a cache, with no replica in the process.

| Choice | Other option | Why not |
|---|---|---|
| Lookups never wait, and a miss is followed by `confirm_*` | An async `known` | It is called in every flush and under locks. A replica's own view already lags, so every caller had the retry. |
| `Replica` dereferences to its `Serving` | Rename each use | Some 80 lines of other crates would have changed for nothing. |
| `Passed` keeps the wire's form, a whole request inside a string of bytes | Nest the request in `Up` | It would lose its own room for additions, and the rules of requests would need a second check. |
| The sibling with the trunk decodes writes too, which it used to pass on unread | Decode lazily | That is the old second parse with a cache in front. If a profile of fronts shows it, keep the received bytes in `Passed`. |
| Logs keep the path `/v1/replica` | A path that matches the route's name | A replica of an earlier release calls there, and must not pass for dead. |

## The front that I would build on it

**A front is a `Home` with no index among the replicas.** `Place::replica` becomes optional. `Ways` then lists the three replicas and no direct way, so a stream still crosses the wide area once, and `HomeEnd` already fails over among siblings.

| Question | Answer |
|---|---|
| Its `Directory` | A cache with a bound in bytes. `confirm_group` and `confirm_accounts` are two new `SiblingRequest`s, batched while one is under way. Accounts are never deleted, so a yes is kept for good and a no is not kept. `learn` verifies, keeps and forwards. `hear` forwards and takes the answer. |
| Notices | One long call to a replica. When that breaks, the front treats it as a lag and confirms each group that it follows. |
| Its own server's groups | It has no `LocalAuthority`, so it opens a trunk to its own server as to any other. `LocalAuthority` becomes optional. Direct users of an authority can come the same way later. |
| All other requests | `Register`, `Vouch`, `Tell`, `Attest` and the authority's are passed to a replica unread. `status_frames.rs` needs only `known` and `confirm_group`, and should move into `home` first. |
| Its key | Clients pin the server's key, so at first a front has it, and is as trusted as a replica. `Route::Sibling` is apart so that a front with a delegated key can later be kept from the other two. |
| Adding one | The card lists the fronts as its addresses for users. Today one list serves users and servers, and homes choose a trunk's end by it, so the card needs a second. That is the only change of format. |
| Draining one | Leave the card or the balancer, answer new calls `Unavailable`, let joins under way finish, and then end tails with `Renew` over some seconds. |

**Filling answers in must move to the front.** The replica with the trunk now decodes, fills and encodes every join's answer for its siblings. At 600 joins a second, 0.4.0's three replicas took 0.21, 0.22 and 0.39 cores. Whatever the busiest does for all bounds the gain from fronts.
So a front should name what *it* holds, and the replica should pass the `Thin` on as bytes. Whether a batch has been sent is judged by the authority for the replica's trunk, so the front waits for its own feed to reach the answer's head, as `fill` does now. That is the part to prototype first.

**Then spread the trunks.** `ends_of_trunk` gives one replica all of them, so that its screens outlast a handoff. Once screens live at the fronts, the owner can follow from the authority's key.

What I expect to break first is a dead front. Its 10,000 readers each resume with a request to the authority, through a window of 512. One shared round for many resumes has to come with fronts, not after them.

The lab needs `fronts` and `replica = "front"` taken out of `scenario::validate::playable`, a front as one more `ReplicaId` of its server (addresses allow three now), and users' hints that name only fronts.
