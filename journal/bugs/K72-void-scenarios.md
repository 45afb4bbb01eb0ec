# K72: three of the lab's scenarios are void

[Stapled vouches](../decisions/stapled-vouches.md) have removed the handshakes with hints, which were the whole cause in `stampede-direct.toml`.

**Open. No fix has been tried, and none was run again for this entry.** A model that read the journal collected it.

The runs end as void because the lab's generator falls behind its schedule, so they vouch for no figure. Their gates are still judged, and a broken one outranks the void.

| Scenario | What takes the cores |
|---|---|
| `stampede.toml` | [Over three million deliveries a second](../decisions/fan-out.md#why-stampedetoml-is-void). The generator is 3.5 to 5.0 s late, and 15 to 19 s since joiners ask their hints. The shares of the lab's readers and of the homes have not been separated. |
| `stampede-direct.toml` | [The handshakes with those hints](../runs/what-the-mends-cost.md#asking-the-hints), which the mend of K61 needs |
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

## Three more

Each was void in one run at `e96743e`. No commit with a receipt was missing, and no other gate broke.

| Scenario | Why void | Violations of `everyone_in` | Of `paging` | With 0.3.0 |
|---|---|---|---|---|
| `blackout-long.toml`, cut to one machine | The generator was 597 ms late | 354 of 15,424 | 357 of 5,186 | Also void, with missed deadlines |
| `long-tail.toml`, cut to 80 servers | It was 755 ms late, and the lab ran out of its 20,000 open files | 1,609 of 20,992 | None | **Every gate held** |
| `extra/four-hundred.toml` | It lacked a socket 230 times | 3,288 of 11,388, with nearly every join unfinished | 3,287 of 3,389 | Not run |

None was traced. The connections to hints may be what uses up the lab's files.

The lack of files has since been [mended and traced](../decisions/a-lab-of-many-processes.md). Neither scenario has been run at full size again.
