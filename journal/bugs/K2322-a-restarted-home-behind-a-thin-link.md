# K2322: overload outlasts a home's restart behind a thin link

**Open, and only partly traced.** Found by a tester, a model, with `scenarios/extra/island.toml`. No answer was wrong, and everyone got in at last.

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

**A likely cause, from those figures alone.** The link carries 3.75 MB/s. Users who went direct each fetch their own bytes across it, and the home comes back with nothing kept. Together they fill it, so the home stays late and its users stay away.

It has no expected failure: only the lab shows it.
