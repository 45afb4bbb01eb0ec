# A join's processor time, and the long tail: traced, not mended

Both were profiled at `c56a6533` on a shared Xeon with a load average of 100 to 190, so only shares and counts mean anything.

## A join

`extra/home-rush.toml` with no front, at 400 joins a second, one run. The targets were 480 µs at the home and 1,100 in the client, at 2,000 a second on a quiet machine. Nothing was changed for them.

| µs a join, by the function that was running | Home | Client, in the lab |
|---|---|---|
| The kernel, half of it waking threads | 420 | 540 |
| Allocating and copying | 210 | 360 |
| The runtime | 130 | 170 |
| TLS, with its key exchange | 150 | 150 |
| Signatures | 50 | 290 |
| Hashing | 30 | 150 |
| Encoding and decoding | 70 | 130 |
| The project's own functions | 160 | 400, of which the lab's 100 |
| Collections, futures and the rest | 350 | 510 |
| **All** | **1,570** | **2,700** |

No function of the project has 2%. Cryptography and encoding together are a fifth at the home and a quarter in the client, so leaving all of that out would not halve either. An answer is 31 kB, and each layer allocates or copies it.

## `long-tail-small.toml`

A copy with 24 servers, 720 groups and no outage was played twice. Both runs were void.

- **Quiet groups' further requests.** A link names the three largest homes of its day, and in a small group a few joins push those out of the four that were witnesses. Further homes now fill the eight places. That was not measured by itself: the copy made 1.06 requests for a join, hedges of a starved machine included.
- **Logs never rest**, and took 41% of the servers' time. By reading, any confirmation wakes a log for a second. A vouch confirms all logs, and so does the check each second of any log that has a tail. A read that wakes its log only once it is late would need a message that wakes the leader too, or its follower would campaign. That was not built.
- **The switch.** The 120 handoffs raised the copy from 2.9 to 7.5 cores. The whole scenario takes 15 to 19 before its handoffs begin, so it probably runs out of processors. Its slowest joins in one void run included groups that did not move, which agrees.
