# K2322: overload outlasts a home's restart behind a thin link

**Fixed,** as far as the gates go. Found by a tester, a model, with `scenarios/extra/island.toml`. No answer was wrong, and everyone got in at last.

Two homes lie behind a link of 30 Mbit/s and 280 ms. The authority stands still for 6 s, and the larger home is then down for 2 s. Each column is one valid run of `e3b16cd2`, on eight cores.

| | As written | Without the home's restart |
|---|---|---|
| Joins and returns that took over 30 s | **636** of 13,087 | 0 |
| The longest join | 47 s | 7.9 s |
| Seconds of overload | 42 | 5 |
| Dials for each join | 2.5 | 1.0 |
| Most connections at a replica of the authority | 760 | 306 |
| Mean MB/s that the authority sent, to both sites | 4.1 | 2.7 |
| Mean MB/s that the larger home received | 1.6 | 0.7 |

About 1,600 requests stayed under way from 45 s until the load ended at 70. The cores were half idle.

**The first guess was wrong.** It blamed users who had gone direct. But only 280 of 1,550 tails were, while joins that got in fell to about five a second on a link that stayed full.

**Cause.** The queue was in the link, and a home's credit fell only on the authority's word. So the home kept up to 1,024 requests of each class under way, and answers took so long that their users had given up and asked again.

**Fix.** An answer that takes over 2 s with no word cuts the credit to what would have taken 1 s. Pages count too.

| Seed 201, one valid run each, nine cores, no link-time optimization | Late joins and returns | Seconds of overload | Calm joins' p99, s |
|---|---|---|---|
| 0.7.0 | 1,113 | 44 | 36 |
| With the mends of routing alone | 1,115 | 44 | 39 |
| **And this** | **0** | 30 | 18 |

**Cost.** After an authority has stood still for over 2 s, its homes begin again with little credit, which doubles in each round trip.

**Test.** `a_home_behind_a_thin_link_keeps_its_queue_short_and_the_link_full`, in `home/src/credit.rs`.
