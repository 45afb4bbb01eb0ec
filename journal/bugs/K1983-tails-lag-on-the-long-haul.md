# K1983: tails lag on the long haul

**Fixed.** It was a regression. [Against 0.6.0](../runs/0.7.0-against-0.6.0.md), `long-haul.toml` missed its budget of 300 ms for the tails' lag in three runs of three.

**Cause.** Homes took free loopback links for full, and cut their tails to as little as 256 kB/s of 20 MB/s. A write counted as late after 8 ms. But Linux holds an acknowledgement back for 40 ms until its program reads, and busy readers do that together.
In a trace on a busy machine, half of all watched writes were late, in runs of up to 1.5 s. Agreed heads and the lab had no part in it.

| Option | Verdict |
|---|---|
| Ask that a run lasts longer | The trace's runs were longer than a join can wait. |
| Watch only writes of two packets, which are acknowledged at once | Linux still waits if its window would shrink, and tails' frames are small. |
| **Only writes that are 60 ms late show a full link. For 30 s those of 8 ms then keep its queue short, down to half of that rate.** | Built |

Loss delays writes at random, which makes no run.

| Tails' lag, p99 in ms, on 16 cores of a quiet machine | `c348da2e` | `e69c848f` |
|---|---|---|
| Seed 1799563937 | 2,465 | 140 |
| Seed 77 | 827 | 133 |

**Cost.** A link whose queue holds under 60 ms is not found, and a full one has that queue every 30 to 60 s. See [K2081](K2081-a-narrow-link-drops-more.md).

**Test.** `readers_who_are_busy_together_and_lose_packets_get_all_of_a_wide_link`, in `flow/src/link_rate.rs`.
