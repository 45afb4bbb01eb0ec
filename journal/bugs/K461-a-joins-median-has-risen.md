# K461: a join's median has risen

**Narrowed.** The log's beat is gone, and a direct rush of 1,700 a second has a median of 14.4 ms where it had 18.9: see [group commit](../decisions/group-commit.md).
`stampede-direct.toml` itself was void on the machines at hand, before and after, since its clients fill their cores. It has no expected failure, since only a benchmark shows it.
No cause of the rest is known that a test could count, and the two figures are from different machines. A bound on requests or simulated time would fail for some other reason. What follows is the earlier record.

| Median, ms | Before the work on the full house | After |
|---|---|---|
| `stampede-direct.toml` | 22.7 at `930586bd`, with every budget met | 39 to 45 at `c2b6b53e`, with four missed |
| `long-haul.toml` | 18 at `bdba160c` | 20 to 23 at `37a99bbc` |

The two columns are from different machines of one kind. [The runs](../runs/runs-on-wire-4.md#after-the-full-house) at each landing were on a machine too busy to show it.
The first suspect is `8d1d108e`, which keeps reads to the log's beat and slows that from 3 ms to as much as 15.

[Group commit](../decisions/group-commit.md) removed that beat, and did not close this. `stampede-direct.toml`, in turn on 32 cores:

| | `aa2afcf0` | `e066eb40` |
|---|---|---|
| Median, ms | 32, 77, 48 | 37, 984 (void), 28 |
| p99 around the switch | 132, 510, 185 | 237, 2,221, 117 |
| Seconds that the cores waited for their host | 0.3, 7.2, 0.6 | 2.2, 33.6, 0.9 |

With either build, the figures rise with the wait for the host.
