# The switch, with a full house online

**Problem.** `full-house-small.toml` had a join p99 of 930 to 1,330 ms around the switch, against 400. On separate machines the largest homes never recovered from it (K460).
The new authority's live threads took six cores to decode and hash stored slots, and its links were full.

## What a switch made everyone do

Found by reading, and then counted by `switch_costs.rs`, with 60 readers at one home while ten of them write.

| Who | Did | For 60 readers | Now |
|---|---|---|---|
| A front, or a fellow replica | Heard of the handoff by a redirect, and left the old tenure while its replica was still getting the last batches. The new tenure's section could not carry those, so the front was told to skip them, and dropped its ring. | | A batch names its tenure, and siblings get the old one's |
| Each tail behind that skip | Fetched a backfill of its own from the authority, on the live lane, with 16 times a join's weight. A light tail is up to 3.5 s behind, which is 3,500 joins to read and hash. Queued behind each other they fell out of the ring again. | 16 backfills | None. A feed's readers share any that are still needed. |
| The replica with the trunk | Stated its fronts' readers, took them back when each front left the old tenure, and stated them again | 120 added, 60 removed, 120 grants | 60, 0, 60 |
| The new authority | Granted every reader once more for each `Follow`, which came after all the readers. No stream flowed until then. | Only past 4,096 readers | Follows go first |
| A user whose home was the old authority | Resumed | 60 requests | None: the tail moves to the home's hub |
| A user whose home is the new one | Asked the former server for the chain on a new connection, 270 ms, since old links name it and it was no witness | | It vouches |
| The source | Stayed frozen for another round trip, 94 and 123 ms, since a rush always has a recent refusal | | Refusals go with the remainder |

A reader of two streams also took about 215 bytes to state and grant, and now takes under 100.

## What each step gained

Separate machines, 80 ms, 0.1% loss, one run each.

| Join p99 around the switch, ms | A fifth of the size | `full-house.toml` |
|---|---|---|
| `495baf05` | 2,267, and a tail lag of 31 s | Three gates violated |
| `d0f9fac5`: the first five rows | 486, and 200 ms | |
| `6d34f2c5`: the last row, and others' work on deliveries | | **327**, every gate held |

The first five rows were not timed singly. The short grants and the former server's vouch came after these runs.
One comparison on 32 cores was void on both sides, since the host took up to a third of the processors' time away.

## One grant for each reader remains

The aim was that the authority's work grows only with homes and streams. Three ways to that were thought through, and none was built.

| Option | Why not |
|---|---|
| The home names one reader for each stream, and sees removals in the stream | A former authority can sign a snapshot that puts its puppet in a circle. Only the next tenure can say that it is not there. |
| The home checks each snapshot's proof of membership, and that its head links to the next tenure's | A light trunk carries ids. A former authority could hide a removal among them. |
| Grants are made from the copy, before the switch | A copy must look like none until its promise, and the notice after that lasts 250 ms to 3 s. |

So each reader costs a few lookups and 100 bytes, 4,096 to a call, and one frame with the chain. It makes no request.

## A death moved everything to one neighbour

In the last run a front died with 10,000 readers. One fellow accepted 10,500 connections in two seconds, and then the next as many, as the first one's callers hedged. A third had 58 a second, as before.
Joins at that home took up to 2.6 s. When the authority's leader died, one fellow's link went from 44 to 100 MB/s and the other's stayed at 33.
Every link started at a random address, and went on to the next in the list. Each now has an order of its own.

## Wrong guesses

- That 500 seals and their signatures were the cost. The old authority was nearly idle in that second.
- That the lab's clients were, since each checks the new record. Their machines' load fell at the switch.
- That light tails lost the seal, since only a tenth of the test's readers had it among their commits. By reading, the others get it as a notice, which is the rule.
