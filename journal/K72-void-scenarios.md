# K72: three of the lab's scenarios are void

**Open. No fix has been tried, and none was run again for this entry.** A model that read the journal collected it.

The runs end as void because the lab's generator falls behind its schedule, so they vouch for no figure. Their gates are still judged, and a broken one outranks the void.

| Scenario | What takes the cores |
|---|---|
| `stampede.toml` | [Over three million deliveries a second](fan-out.md#why-stampedetoml-is-void). The generator is 3.5 to 5.0 s late, and 15 to 19 s since joiners ask their hints. The shares of the lab's readers and of the homes have not been separated. |
| `stampede-direct.toml` | [The handshakes with those hints](what-the-mends-cost.md#asking-the-hints), which the mend of K61 needs |
| `ceiling.toml` | Homes and clients together, already at 7,000 joins a second of its 10,000 |

## Why it has no expected failure

The fault is that so much work does not fit 32 real cores in so many real seconds. An expected failure must fail for that reason alone, and stop when it is mended.

| Candidate | Why not |
|---|---|
| Run the scenario, and expect a void | Beside other tests any build is void, so it would go on failing after a fix. On more cores it would pass with none. |
| A smaller run on fewer cores | The same. And deliveries grow with the square of the joins, so a smaller rush lacks the cause. |
| Simulated time | It does not count the processor's work. |
| Count the work: requests or deliveries for a join | Those counts are what the manual specifies, so a lower one is no right behaviour. Cheaper handshakes or deliveries would mend the runs and leave the counts as they are. |
| Processor time for a join | It depends on the processor and on the build, and the tests are not built for speed. No limit on it tells a void run from a valid one. |
