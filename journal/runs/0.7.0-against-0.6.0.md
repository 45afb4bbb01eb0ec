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

## The release

`e3b16cd2` against `ed94e758`, alternately, with seeds 1225101 to 1225103 and no warm-up, on 32 cores of an EPYC that ran nothing else. Both are release builds without LTO. Each has its own lab, and both play the new scenarios.
The commands were `scripts/measure-rows --seed N --lab LAB ROW` and `scripts/overload direct 3000`. `home-rush` and `client-joins` ran side by side on 16 cores each, and the rest alone.
In the three rounds the machine waited 71, 16 and 28 s for its host under the old build, and 11, 6 and 56 under the new.

[The manual](../../docs/performance.md#one-machine) has the main figures, and these are the others. Its costs are the whole run's processor time, over the joins or seconds that were offered. Times are in ms, and ‡ is void.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| `long-haul`: join p99 when calm, of 300 | 139, 154, **332** | 155, 150, 148 |
| Commit p99, of 250 | 175, 238, 198 | 181, **269**, 188 |
| Tail lag p99 | 156, 139, 149 | 164, 143, 152 |
| Longest pause of writes | 30, 18, 29 | 52, 36, 50 |
| The authorities' processor time, s | 223, 232, 215 | 184, 179, 177 |
| `smoke`: median join | 6.7, 7.6, 7.0 | 7.5, 7.3, 7.9 |
| Join p99 when calm | 10.1, 11.2, 11.4 | 12.1, 13.7, 12.0 |
| Longest pause of writes | 20, 24, 23 | 23, 23, 68 |
| The authorities' processor time, s | 16.3, 17.7, 16.3 | 17.1, 17.1, 17.4 |
| `ceiling-half`, cut to 3,000 a second for 12 s: median join | 1,881, 1,950, 1,477 | 432, 825, 2,808 |
| Join p99; commit p99, s | 13.6, 13.4, 11.9; 3.1, 2.6, 2.6 | 10.6, 10.4, 10.7; 0.50, 0.58, 0.66 |
| `home-rush`: median join | 4,692, 10.7, 10.4 | 29.8, 14.3, 15.1 |
| `client-joins`: median join | 9.5, 8.6, 8.6 | 10.9, 9.6, 10.1 |
| `crowded-home`: packets dropped | 171,714, 191,361, 212,281 | 132, 452, 547 |
| Join p99 when disturbed, of 500 | 14,933, 17,023, 14,961 | **517**, 329, 406 |
| Budgets missed | 5, 5, 5 | 2, 2, 1 |
| `full-house-small`: median join | 194‡, 147, 119 | 245‡, 175, 256‡ |
| Join p99 when calm | 356‡, 238, 501 | 367‡, 217, 837‡ |
| When disturbed | 1,816‡, 906, 671 | 3,961‡, 1,483, 1,873‡ |
| Reconnect p99 | 2,763‡, 2,988, 2,014 | 4,468‡, 2,230, 5,860‡ |
| Budgets missed | 4‡, 2, 3 | 6‡, 3, 6‡ |
| Direct rush: dials for a join | 2.5, 2.6, 2.5 | 1.5, 1.3, 1.3 |
| Commit p99 meanwhile | 71, 77, 75 | 235, 213, 172 |
| `opening-night-small`, third seed only: median; p99 in calm; disturbed | | 230; 526; 1,456 |
| Reconnect, commit and tail lag p99; handoff, s | | 1,821, 504, 176; 4.0 |

**Gates.** `everyone_in` failed in 0.6.0's second `crowded-home`, and in every direct rush of both, which offers more than can be served by its deadline. All others held. The output did not name the two budgets that `opening-night-small` missed.

**Better:** a home behind a full link, other groups in a rush, and processor time on a busy log. The number is level in `long-haul` and `smoke`.

**Worse.** None of this was traced.

- `full-house-small` is slower around the switch with every seed, and two of its three runs are void, against one. It fills the machine, and the new lab's clients cost a tenth more, so the servers' share is unknown.
- The median join is 3 to 15% longer in `long-haul`, and its pause of writes about 20 ms longer.
- In `home-rush` the median is 4 ms longer, which fits the beat. With the first seed both builds cost far more, and 0.6.0 fell seconds behind.
- Commits have a p99 over 2 ms longer at 2,000 a second, and two to three times as long in a direct rush.

### The lighter rows

These are of `d3830657`, against the same commit on another such machine, with seeds 73100 to 73102. Three lanes ran at once: `bench/bulk.ts 10` and then `standby` on ten cores, `deliveries` and `idle-tails` on twelve, and [idle groups](../decisions/many-groups.md) on ten.
Those had one seed, and were measured 30 to 40 s after their start. In the third round the machine waited 152 and 53 s for its host. Every gate held.

| | 0.6.0 | New |
|---|---|---|
| `standby`, short of cores: median join | 44, 46, 1,006‡ | **105, 125**, 640 |
| Its p99 around the switch. Each run missed four budgets. | 235, 169, 1,961‡ | **421, 375**, 1,450 |
| `idle-tails`: the home's processor time in the whole run, s | 5.4, 4.9, 5.3 | 3.7, 3.5, 4.1 |
| Idle groups: `/health` | 644, 754, 677 | 1, 1, 1 |

`standby`'s joins are slower there, which was not traced or repeated on a whole machine.

**Not timed,** for lack of time: the manual's last table, `ceiling.toml` on six cores, other groups' joins beside a rush through homes, and `opening-night-small` with 0.6.0 or more seeds. `full-house.toml` needs many machines.
