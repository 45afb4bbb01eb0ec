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

### Two designs

By call stacks at `aa2afcf0`, system calls take 18% at the home, the handshake 13, and passing the request up and filling in its answer 25.
[Two probes](join-at-a-home.patch) each take a part of that last share away, with no regard for failures. `scripts/measure-fronts LAB alone` offered 2,000 joins a second, three times in turn, on a Xeon with a load of 9 to 19.

| Design | µs a join at the home | Price |
|---|---|---|
| As it is | 1,220, 1,180, 1,240 | |
| The authority sends whole answers, and the home passes the bytes on | 1,030, 1,050, 1,050 | A join takes 31 kB of the authority's link in place of about 5, and three first windows |
| A request does not ask the trunk's task for its way | 1,110, 1,190, 1,170 | As probed, no spreading and no second try |

Neither was kept, and **half is missed**. Together they would save under a fifth. The rest is a new connection for each join, and its tail.

## `long-tail-small.toml`

A copy with 24 servers, 720 groups and no outage was played twice. Both runs were void.

- **Quiet groups' further requests.** A link names the three largest homes of its day, and in a small group a few joins push those out of the four that were witnesses. Further homes now fill the eight places. That was not measured by itself: the copy made 1.06 requests for a join, hedges of a starved machine included.
- **Logs never rest**, and took 41% of the servers' time. By reading, any confirmation wakes a log for a second. A vouch confirms all logs, and so does the check each second of any log that has a tail. A read that wakes its log only once it is late would need a message that wakes the leader too, or its follower would campaign. That was not built.
- **The switch.** The 120 handoffs raised the copy from 2.9 to 7.5 cores. The whole scenario takes 15 to 19 before its handoffs begin, so it probably runs out of processors. Its slowest joins in one void run included groups that did not move, which agrees.

### On a quiet machine

All 80 servers and all 400 handoffs, cut to 42 s and without the faults, on 32 EPYC cores with no link-time optimization. **It does run out of processors.**
Each run was void, since the generator too was some 400 ms late, so these figures show only the cause.

| | Before the handoffs | During them |
|---|---|---|
| Cores: live threads; logs; the lab's relays and clients; all | 7.0; 6.5; 4.2; 19 | 10.3; 6.7; 3.9; 25, and level |
| Median join, ms | 39 to 41 | 230, rising to 940 |

The p99 around the switches was 4,148 ms, which is the longest of 84 joins. Half of the 14 slowest joins were to groups that did not move.
Before the handoffs 240 processes take 14 cores for 600 commits a second. No function has 2%, and the first are the kernel's wakings.

| Tried | Gain |
|---|---|
| [A quiet trunk's ping takes no round of the logs](keep-alive.patch). The server's tests pass with it. | With 36 servers, they took 248 and 253 s where they had taken 262 and 272. With 80, on another machine, the p99 was 2,701 and 2,667 ms, and still void. It is not in the product. |

So the target of 600 ms is missed. With 36 servers and no handoff the medians were 35 and 30 ms, with one request for a join. `2f16cb8` had 33 for the whole scenario, and was not run beside this.
The next step would be logs that go on resting through a read.
