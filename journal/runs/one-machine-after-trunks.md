# One machine, after trunks

Nothing had measured trunks, or a copy that checks every signature, on one quiet machine. The release `c44e03b` and
`d70d85d` ran alternately on 32 cores, with seeds 51 to 53. Later figures are in [the manual](../../docs/performance.md).

| | `stampede.toml`, release | `d70d85d` | `stampede-direct.toml`, release | `d70d85d` |
|---|---|---|---|---|
| Join p99 around the switch, ms | 224, 197, 144 | 266, 195, 265 | 182, 111, 99 | 232, 151, 235 |
| Join p99 when calm, ms | 146, 146, 125 | 131, 151, 117 | 119, 44, 63 | 125, 100, 69 |
| Pause in writes, ms | 63, 61, 66 | 91, 80, 119 | 91, 50, 75 | 142, 126, 102 |
| Whole handoff, s | 3.3, 3.8, 3.4 | 7.0, 6.7, 7.0 | 2.6, 2.6, 3.3 | 4.8, 4.5, 4.9 |
| Commit p99, ms | 81, 81, 74 | 66, 86, 71 | 22, 18, 19 | 28, 32, 21 |
| Tail lag p99, each by its own lab, ms | 792, 669, 559 | 1,027, 843, 1,065 | 59, 57, 58 | 60, 61, 59 |
| Authorities' CPU a join, µs | 3,625, 3,590, 3,454 | 4,259, 3,945, 4,234 | 3,874, 3,913, 3,991 | 4,927, 4,741, 4,899 |

At 7,000 joins a second in `ceiling.toml`, `5598e9a` had a join p99 of 4,406, 2,018 and 5,110 ms. The authority's CPU a join
is about the release's, so the loss is more likely in a queue or in the homes. Neither this nor the handoff was profiled.

## Slow readers failed a gate

`faults.toml` violated a gate in four runs of four. In the three whose output was kept, some readers took about 50 s to resume.
The first guesses were a mistake in the lab, whose earlier version exempted slow readers, and spot checks taken for
resumes. Both were wrong. A small scenario with slow readers and no fault showed it too: a resume went to the home and then
to all three replicas, and the copies of a snapshot of about 245 KB shared a link of 256 kbit/s. After `d6b5d90` two runs of two held every gate.
