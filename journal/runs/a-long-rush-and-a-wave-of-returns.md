# A long rush, and a wave of returns

## A home's memory levels off

`extra/home-rush.toml` at `aa2afcf0`, for 40 minutes at 100 joins and 100 messages a second, with tails held for 5 s. All 240,000 joins passed through one front, and every gate held.

| Anonymous MiB, at minute | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 |
|---|---|---|---|---|---|---|---|---|
| The front | 54 | 66 | 67 | 70 | 72 | 70 | 71 | 69 |
| The replica that grew most | 78 | 82 | 82 | 85 | 86 | 85 | 86 | 85 |

So the last 120,000 joins left nothing behind. That run did not fill the cache of blocks. [An earlier one](../decisions/fronts.md#memory) did, and levelled at 326 MiB.

## A return costs less than a join

`scripts/measure-fronts LAB joins:1:800 resumes:1:800`, one run on a shared Xeon.

| µs | Front | Its replica | Authority |
|---|---|---|---|
| A join | 810 | 560 | 3,430 |
| A return | 680 | 500 | 1,190 |

## But returns still delay joins

`extra/returns.toml` brings 5,000 members back each second, which is two and a half times the full house's rate. Nothing was changed for it.

| Join median; p99, ms | Calm | In the wave | After a front's death |
|---|---|---|---|
| 32 quiet EPYC cores, as clients saw it | 9; 17 | **30; 107** | 10; **382** |
| A busy machine, the same | 14; 52 | 143; 3,112 | 11; 627 |
| There, from the front's reading the request until it answered | 7; 29 | 54; 146 | 17; 93, in the first 2 s |
| Of that, at the authority | 3; 13 | 12; 48 | 7; 42 |

So most of the long waits come before the request is read: in the line for handshakes, or in the lab's own clients, which were not told apart.
A front cannot know a joiner from a returner before the handshake. A mark in the hello would let it, but anyone could claim that, and it would show an onlooker who is joining.
