# The timing channel

The figures behind [the stated limit](../../docs/promises.md#the-timing-channel).

Circles share a log, disks and cores, so time can tell what bytes do not. These are medians for release 0.1.0, over
TLS on loopback, with six replicas and the client in one process, built with the test profile. The
machine was a 32-core AMD EPYC that was busy with other work, so small effects are lost in noise.

| An outsider's request | Hidden circle | Absent | Another absent one | Samples of each |
|---|---|---|---|---|
| A refused read | 1,009 µs | 1,016 µs | 1,011 µs | about 5,000 |
| A refused write | 2,308 µs | 2,300 µs | 2,309 µs | about 5,000 |

| Hidden commits offered each second | 0 | 1,000 | 10,000 |
|---|---|---|---|
| A join, median of 500 | 8.4 ms | 6.7 ms | 8.2 ms |
| The same, 90th percentile | 10.4 ms | 11.0 ms | 15.8 ms |

| Hidden commits of 100 bytes | 0 | 96,574 | 348,074 |
|---|---|---|---|
| A handoff, as the owner sees it, median of 6 | 38 ms | 624 ms | 1,928 ms |

```sh
cargo test -p guildhall-server --test server timing_channel -- --ignored --nocapture
```
