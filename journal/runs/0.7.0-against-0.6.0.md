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

## Near the end of 0.7.0

`2431443f` against `ed94e758`, built and run alternately as above, with seeds 951101 to 951103 and no warm-up. `long-haul` ran over real packets at 0.1% loss.
Every gate held, and no run was void. **With the second seed, both builds missed `long-haul`'s budget of 250 ms for the commit's p99.** No other budget was missed.

| | 0.6.0 | New |
|---|---|---|
| `long-haul`: join p99 around the switch, ms | 170, 134, 141 | **177, 178, 154** |
| When calm | 161, 164, 149 | 166, 159, 166 |
| Join median, whole run, ms | 17.1, 18.3, 18.5 | **21.7, 24.3, 27.7** |
| Commit p99, ms | 226, **256**, 175 | 241, **306**, 186 |
| Tail lag p99, ms | 151, 155, 150 | 153, 154, 153 |
| Longest pause of writes, ms | 21, 28, 37 | 39, 42, 41 |
| All of the authorities' processor time, in ms for each join | 29.7, 30.3, 29.6 | 21.5, 21.6, 22.3 |
| `smoke`: join p99 around the switch, ms | 21, 14, 24 | 19, 19, 20 |
| When calm | **132**, 11.8, 13.1 | 13.0, 12.9, 13.4 |
| Over the whole run | **117**, 12, 13 | 17, **74**, 15 |
| Join median, whole run, ms | 6.9, 6.8, 7.2 | 7.7, 7.7, 8.4 |
| Commit p99, ms | **114**, 8.1, 8.7 | 8.2, 7.8, 11.2 |
| Tail lag p99, ms | 51, 51, 51 | 51, 51, 51 |
| Longest pause of writes, ms | 22, 23, 18 | 32, **84**, 35 |
| Processor time, as above | 32.0, 33.3, 33.8 | 33.6, 34.5, 37.6 |

The tails' lag is back at 0.6.0's. In the median, processor time is down by 27% in `long-haul`, and up by 4% in `smoke`.

**The number is worse in `long-haul` with every seed:** its median went from 141 to 177 ms, against a budget of 500. That scenario's commit p99 is also higher with every seed, and so are the median join and the longest pause of writes in both scenarios. The causes were not traced, and no change was timed by itself.

In the new build's third run the machine waited 29 s for its host's processors, and under 4 s in every other. 0.6.0's own figures differ from those in the first table, so compare only within a table.
