# An unfinished 0.7.0 against 0.6.0

`2a61d36d` against `ed94e758`, alternately, three runs each with new seeds, on an otherwise idle machine with 32 cores of an AMD EPYC. Both are release builds without LTO, and each has its own lab.
The new build still had [agreed heads](../decisions/agreed-heads.md). Every gate held, and no run was void.

| | 0.6.0 | New |
|---|---|---|
| `long-haul`: join p99 around the switch, ms | 130, 119, 123 | 119, 123, 121 |
| When calm | 97, 98, **337** | 98, 99, 98 |
| Commit p99, ms | 173, 171, 175 | 172, 171, 171 |
| Tail lag p99, ms | Within 300 | **2,514, 1,234, 2,611** ([K1983](../bugs/K1983-tails-lag-on-the-long-haul.md)) |
| Longest pause of writes, ms | 37, 36, 44 | 44, 40, 53 |
| All of the authorities' processor time, in ms for each join | 23.5, 23.8, 24.9 | **30.9, 30.3, 30.7** |
| `smoke`: join p99 around the switch, ms | 15, 16, 19 | 27, 13, 18 |
| When calm | 10.0, 10.9, 10.2 | 11.5, 11.4, 10.9 |
| Commit p99, ms | 7.4, 7.5, 7.7 | 7.5, 8.7, 7.3 |
| Longest pause of writes, ms | 15, 22, 54 | 65, 30, 16 |
| Processor time, as above | 29.8, 32.0, 30.0 | **36.3, 38.7, 35.4** |

The number is unchanged. Processor time is up by 29% and 21%. No change was timed by itself.

**Later.** Without agreed heads, `c348da2e` took 7.6% more than 0.6.0 in `smoke`, in one pair of runs side by side on a busy machine. That is spread over the logs' threads (8%), the appliers (13%) and the live threads (5%), and no function has a tenth of it.
So agreed heads were probably the rest, since they add six messages to a round of ten. They were not timed by themselves. [The log's pipeline](../decisions/the-logs-pipeline.md) has what was done about it.
With that, `2abec62b` took 2%, 8% and 6% more than 0.6.0, in three such pairs. `smoke` is too slow for a beat, so most of the rest remains.
