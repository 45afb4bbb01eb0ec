# Gathered spot checks, and subtrees for joins

**Problem.** Two costs of the authority grew with the audience. Each reader's spot check took a request, a turn, a confirmed cut and two signatures. And each home got the id of each join, which is 86 of 300 MB/s on opening night.

## Spot checks

A home sends a group's first check at once. Those that follow leave together, at 64 or after a second, and share a turn and a cut. Each still has a signed answer of its own.
The authority leaves the user's signature to the home if that is the member's own home, since the answer shows only heads that its trunk may be sent anyway.

| 12,000 quiet tails, about 533 checks a second | Before | After, two runs |
|---|---|---|
| The authority's ms a second, with three replicas' idle logs | 440 | 65, 51 |
| The home's | 284 | 190, 152 |

Side by side on a shared Xeon. The two changes were not timed apart. By its profile a check now takes 21 to 24 µs against a target of 20, and signing is 12 of them. A check may wait a second longer than it did.

One signature over a tree of all the answers would save those 12. It was not built: it changes both clients and what counts as evidence, and shows each user how many others checked.

## Subtrees

[Ids were chosen](light-tails.md#choices) because a new tail begins at any head, and the home can lead it on only from the end of a subtree. But the replica that answers an open knows that head. So it cuts the run there.

| When | A run of joins crosses as |
|---|---|
| The heads of the home's new tails are known | A few subtrees, cut at those heads |
| An open is under way, or the trunk is under 3 s old | Every id |
| The home has opened 12 tails in 300 ms, and may be asking other replicas too | Every id |
| The guess was wrong | Subtrees, and that tail takes the backfill that exists |

In `light_tails.rs` a quiet home's flushes take under a quarter of the ids' bytes. The largest homes get ids throughout a rush, so the gain is at the many small ones.
With 40 homes and 400 joins a second the authority sent 8.0 MB/s before and 8.1 after, in one run each on a loaded machine. The ids are 0.5 of those, so that shows nothing. It is not measured at size.
