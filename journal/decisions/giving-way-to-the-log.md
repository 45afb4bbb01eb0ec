# Giving way to the log

**Problem.** [Opening night collapsed](../runs/opening-night.md#the-whole-at-889dc763): all five of the authority's replicas stopped serving, with idle log threads, and stayed so. So did the largest home's.

## What the run's samples show

**Their links were full of small packets.** The record had looked at bytes, of which the links carried a third of what they can.

| One replica of the authority | 9 s | 17 s | 25 s | 49 s | 145 s | 257 s |
|---|---|---|---|---|---|---|
| TCP segments sent a second, with those of the machine's tunnel | 42,000 | 59,000 | 93,000 | 97,000 | 107,000 | 103,000 |
| MB sent a second | 10 | 19 | 16 | 3 | 3 | 3 |
| Segments sent again, a second | 33 | 98 | 705 | 2,748 | 2,131 | 2,355 |

The rate is flat from 25 s to the end, whatever was asked, and the largest home's replica reaches the same rate just as it stops. [An earlier run](full-links.md) had found such a tunnel full at 45,000 packets a second each way.
The logs made one or two entries a second, where they had made 50 to 170. A new leader was known to some replicas 3 and 9 s after the others. No round trip was sampled, so the queue itself is inferred. Processors were short too, and the samples cannot say how much that added.

| Why it did not end | Evidence |
|---|---|
| Nothing gave way. Trunks' ticks had grown with the log's round trip, and [without that the server went down](full-links.md#options). It was lost when trunks replaced follows, in `982c4bd1`. | The log's measure had no caller but its test |
| A replica whose timers ran late did not time its calls at all, and any other forgot a queue within a second. So it refused after about half a second. Each refusal closes its trunks, and their homes state all readers again elsewhere. | By reading. One replica's trunks went 0, 707, 54, 0, 837. |
| A refusal freed its place at the home, and came with no word. So the quicker the authority refused, the more it was asked, and the users saw no reason to stay at home. | Up to 8,000 refusals a second at a replica, beside under 50 snapshots |
| A wait was foreseen without the homes' weights, so the largest was refused as if it were one of a thousand | By reading |
| A small home never reached its credit of 1,024, and each late answer cost it pings | By reading |
| Users dialled again and again | 67 dials for a join. That is the clients' side. |

Each look at a dial also went through all of a process's links, under the lock that the log's calls need. That was about a tenth of the live threads' time, if all of their `memcmp` was its.

**Wrong guesses.** That the log's calls shared the live threads: they have their own, and so do their sockets.
That leases lapsed first, or voters were voted out: no change of voters came before 78 s, and a lease does not count for `serving`. Whether leases lapsed too was not sampled.

## Design

Nothing in a process can put its packets first in another's queue. So the logs measure that queue, and all that the replica can hold back gives way: [the rules](../../docs/reference/limits.md#a-full-link).
The measure leaves out four times the timers' lateness, since on a starved machine [fewer places serve fewer](a-rush-never-collapses.md#wrong-guesses).

| Not chosen | Why |
|---|---|
| To refuse users before the handshake while the link is full | One who waits costs fewer packets than one who comes again |
| The word of overload with every answer while the link is full | A queue that is not the server's own doing would take every home down to its least credit |
| A slow start after every outage | It would slow each recovery that has room |
| A mark of priority on the log's packets | The queue is seldom the machine's own |

## Figures

On simulated time, 40 homes bring 150 joins a second for 8 s, beside ten messages, to links that carry about 100. That is `bounded/full_links.rs`. Each row is one run, of a first build. That had a least of 16 places at any queue, elections that remembered a queue too, and the clients' first budget of dials.

| | All are in after, s | Replicas were down for, in all, s | Dials at the authority |
|---|---|---|---|
| With none of the changes | 31.0 | 31.2 | About 900 |
| **With all** | **15.9** | **1.1** | **96** |
| Without the longer ticks | 64.3 | 13.9 | 454 |
| Without the log's patience | 23.9 | 5.7 | 190 |
| Without fewer places | 14.6 | 5.3 | 154 |
| Without any one of the homes' changes, or the weights | 15.0 to 16.1 | 1.1 | 86 to 102 |

Without the ticks it is worse than with nothing: opens then give way to flushes, which give way to nobody. So the least number of places now falls only as the queue grows.
The homes' changes gain nothing at this size, where nobody is refused. They rest on the run's counts, and on tests of their own. The gaps between handshakes are not simulated.

One seed says little, since a run either tips or does not. These are four seeds of the final build:

| The least number of places | All are in after, s | Down for, s | Dials |
|---|---|---|---|
| Nothing gives way: the log's measure is switched off | 15, 29, 43, 15 | 2.4, 24.0, 60.7, 7.0 | 173 to 1,590 |
| 96 up to a queue of 0.2 s, and less in proportion | 25, 18, 34, 17 | 11.8, 3.0, 11.8, 4.0 | 110 to 1,265 |
| **96 at 0.1 s, and less in proportion** | **24, 16, 25, 18** | **4.7, 0, 2.1, 4.3** | **93 to 153** |
| The same, by the square | 16, 25, 31, 18 | 0.1, 2.2, 5.9, 0.2 | 97 to 158 |
| Always 16 | 16, 24, 25, 24 | 0.1, 2.1, 1.9, 0.2 | 128 to 180 |

Where a run does not tip anyway, giving way costs time: 24 s for 15. The last three differ little here. The one chosen serves most on a wide link whose queue has another cause. The links would let all in after about 12 s, so goodput is a half to three quarters of theirs, and it swings.
Elections that remembered a queue made a failover take 1.3 s, four seconds after a slow link had cleared. So only refusals remember it.

With links of 400 packets a second for 60 homes, the first build's replicas were down for 47 s in place of 165, and all were in after 53 s in place of 94. So **a link can still be too narrow.**

### On real processes

`extra/swamped.toml` with `scripts/narrow-links` is a twentieth of the rush. At 1,500 packets a second the old build showed the run's signs: no replica served from 16 s until the end, 70% of packets were dropped, and connections rose from 200 to 1,400.

**It does not show the mend.** At 2,500 packets a second the first builds went down too, in four runs of four, after 23 to 33 s. The machine had a load of 220 to 600 on 32 cores, so its homes were starved and their users left them.
Users' dials then came to over half of the packets, which no server can hold back. In the one pair that was played to the end, the new build served again at 61 s, and with its changes switched off it did not by 63.

With both sides' mends, at `3df2e46d` and a load of 150 to 380, it served about 550 opens a second for 17 s, and was down from 33 s. With fronts at the authority it was the same.
There users began to dial while the link still had room, so neither run is fair. Dials then rose from 20 to 600 a second at each replica. **It has not been played on a quiet machine.**

## Left

- Dials, and the statuses to users who wait at the authority itself, do not give way. Nor do writes.
- A home that finds no replica serving gets no word of overload.
- Joins have no more turns than returns.
- A front has no log, and so no such measure.
