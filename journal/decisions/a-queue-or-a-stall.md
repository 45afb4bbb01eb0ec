# A queue or a stall

**Problem.** A process limits returns, tails and pages when its link is full, so that joins pass. It knows that only from writes that are acknowledged late. That guess had been wrong three times
([K1983](../bugs/K1983-tails-lag-on-the-long-haul.md), [K2182](../bugs/K2182-longer-round-trips-looked-like-a-full-link.md), [K2551](../bugs/K2551-a-stutter-passed-for-a-full-link.md)), and the last took the full house down.
The aim was a wrong guess that does no harm, while `crowded-home.toml` keeps what the limit had gained it.

**Method.** Each design ran in the unit tests' model of a link, with stalls and readers who are busy together, and then once on `crowded-home.toml`, behind `scripts/narrow-front 5000 500`.
That had nine cores of a machine with a load of 70 to 130, seed 101, no link-time optimization, and a trace of every watched write. \* marks a void run. Some runs were cut to 45 s. So only large differences count.

| Design | The model's longest wait on a wide link that stutters | `crowded-home`: packets dropped; join p99 in calm, ms |
|---|---|---|
| 0.7.0 | Not run: on real processes it never ended | 818; 211 |
| 1. Cuts end at a floor, which rises while writes stay late. Nobody is sent on. | 0.8 s | 176,802\* and 196,027; 4,772 and 11,066 |
| 2. That, and a pause of 0.4 s that tests whether a lasting delay is ours | 1.1 s | 3,594; 10,031 |
| 3. That, and users are sent on once a pause has ended one | | 158,397; 7,327 |
| 4. The floor sags after 0.3 s with no prompt write | 17 s | 736; 632 |
| 5. It sags only while writes are overdue | 1.5 s | 98,319; 13,887 |
| 6. It sags while four writes in five are late, in three variants | 5.8 to 15 s | 634\*, 58,450 and 121,092\*; 1,971, 12,923 and 388 |
| **7. 0.7.0's cuts, but only for a delay that grew as a queue does** | Under 0.3 s in 29 cases of 32, and [up to 6.5 s](../bugs/K2556-a-crowds-late-writes-and-a-stall-pass-for-a-queue.md) | 1,110\*, 534\* and 1,922\*; 334, 573 and 797 |

All three runs of the chosen design were void, so **it is not shown to keep joins as quick as 0.7.0 did,** and they may be slower. The last had seed 301. The second had three late resumes, timed from the start of a handoff that took 32 s.

**Wrong guesses.**

- That a limit could be harmless whatever set it. On a link that is really full, joins and handshakes often keep writes late at any rate. A floor that rises then overflows the queue, and resends and second dials keep it full. Each design that was harmless in the model collapsed there, and each that held there was harmful in the model.
- That sending users on could be deleted. With design 2 the link dropped little, but returns waited 27 s at p99, where 0.7.0 had 2.3. Their statuses took a quarter of the link, and joins waited behind their own second requests.
- In designs 4 to 6 a late timer was taken for a free link, so most of those runs sent nobody on. They may be better than they look.

**Chosen.** The guess is made more rarely, by what a queue must look like, and bounded where that costs a full link nothing.

| Rule | Why |
|---|---|
| From the last prompt write to the first overdue one, enough bytes must have gone to make that queue, on a link of at least half of what this one has just carried. | A stall takes no bytes. |
| The first overdue write must arrive within 40 ms more, and none that is sent in those 40 ms may be in time. Otherwise the cuts since are given back. | A queue does not leap, or end by itself. |
| A delay of 0.7 s counts anyway. | A link may shrink. |
| A second after any cut, the limit is at least half of what the link had carried. That doubles each second, until the queue comes back. Only then is it trusted for 30 s. | One wrong guess lasts a second or two. |
| Nobody is sent on before the queue has come back, or while the process sends under half of its limit. | Going direct is what spreads a mistake. |
| Statuses are free, and the debt is at most 0.25 s. | [K2550](../bugs/K2550-a-pacers-debt-had-no-bound.md) |
