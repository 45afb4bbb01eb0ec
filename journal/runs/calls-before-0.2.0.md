# How long each call takes

One user at a time, on idle servers. For speed under load see [performance.md](../../docs/performance.md).

```sh
npm ci && npm run build    # for the TypeScript rows, in the checkout that builds the lab
cargo run --release -p guildhall-lab -- calls scenarios/extra/calls-*.toml    # [--only join,cli] [--seed N]
```

It draws a new seed, starts four servers as real processes with TLS and fsync on loopback, and checks every
answer against the seeded history and the receipts. Each call is made by a new client on a new connection.
A figure is the median of 41 joins, of 3 starts, or of up to 21 other calls in about a second, so slow calls
are timed once. The machine is a virtual one with 32 AMD EPYC cores, on which other work may have used four.
The builds had no link-time optimization: commit `470b738` for the small group, and `86781cc` for the others.
Both precede 0.2.0. A handoff now gives homes at least 250 ms of notice, and its copy checks every signature.

| Group | Members | Streams | Commits, about | Of those, group-wide | Runs |
|---|---|---|---|---|---|
| small | 10 | 3 | 130 | 75 | 1 |
| large | 60,000 | 251 | 590,000 | 160,000 | 3, all listed |
| huge | 1,000,000 | 251 | 5,000,000 | 1,800,000 | 1 |

## One join

In the large group, after two handoffs. A new process with only an invite joins the group-wide stream and
the two largest circles, with a first screen of 50 slots on each. The clock runs from making the client until
it has verified all of that, with its tail open. A home's connection to the authority is warm. In
the timed build a join through a home first asked for the chain. It is now one request, and takes [about as long](../decisions/the-cost-of-a-join.md#one-join-alone).

| | Target | Direct | Through a home |
|---|---|---|---|
| Time, ms | 10 | 8.8, 8.2, 8.3 | 8.3, 8.5, 9.8 |
| The slowest of 41, ms | | **10.9, 10.5, 10.01** | **11.3, 10.7, 15.2** |
| Bytes received besides slots, without TLS | 8,192 | 7,991, 7,959, 7,959 | 7,861, 7,863, 7,987 |
| The most of 41 | | 8,187, 8,135, 8,131 | 8,135, 8,131, **8,243** |
| With TLS and HTTP/2, handshakes included | | **8,690, 8,680, 8,658** | **8,582, 8,584, 8,708** |
| Bytes sent, without and with TLS | | 1,088 and 1,592 | 1,369 and 1,874 |

Both targets hold at the median, narrowly. The bytes miss if TLS counts, and in the huge group (8,223 direct).
The slots add 22 to 28 KB. The parts of the second direct run:

| Step | ms | Part | Bytes |
|---|---|---|---|
| Connect, and get the chain | 1.8 | Chain and card | 1,071 |
| Check the chain, sign the joins | 0.5 | Signed statement | 358 |
| Wait for the commit and the snapshot | 3.5 | Settings: 64 application keys in each stream | 2,575 |
| Check the snapshot, with about 100 signatures | 2.3 | Membership proofs | 1,547 |
| | | The group-wide stream's seal | 974 |
| | | Where each first screen starts | 1,406 |

## Every call

In milliseconds. Rosters, histories and audits are of the whole group-wide stream. A resume is 200 messages
behind. The limit is arithmetic for the large group: 0.8 ms for a connection, 0.4 ms for an fsync, 17 µs for a
signature in a batch, 45 µs for one alone, and 0.1 µs for a hash.

| Rust library | Small | Large | Huge | Limit |
|---|---|---|---|---|
| `join` | 7.7 | 8.8, 8.2, 8.3 | 9.7 | 3.5 |
| `resume` | 6.2 | 5.9, 6.7, 6.1 | 6.1 | 4.2 |
| `send` | 6.4 | 6.9, 6.9, 6.3 | 6.2 | 1.8 |
| `send`, already connected | 3.0 | 4.2, 3.7, 3.3 | 3.4 | 0.6 |
| `roster` | 7.6 | 32, 36, 32 | 300 | 4 on 16 cores |
| `pages`, one at a time | 6.8 | 2,524, 2,421, 3,049 | 28,656 | 2,550 on one core |
| `export` | 8.6 | 249, 232, 238 | 2,626 | 160 on 16 cores |
| `audit` | 8.7 | 355, 334, 418 | 6,659 | 110 on 32 cores |
| `hand_off`, of all streams | 62 | 1,808, 1,557, 1,759 | 26,615 | |

A command is timed from the start of its process to the end, with JSON written to a file. Starting and ending
take about 4 ms, and it saves what it verified with two fsyncs.

| Command | Small | Large | Huge |
|---|---|---|---|
| `join` | 15 | 17, 13, 19 | 15 |
| `join` as text, which also fetches up to 4,096 names | 20 | 32, 27, 35 | 30 |
| `tail --resume` | 18 | 18, 13, 18 | 16 |
| `send` | 15 | 15, 14, 15 | 13 |
| `roster` | 20 | 129, 129, 161 | 1,792 |
| `history` | 23 | 377, 404, 414 | 3,365 |
| `audit` | 22 | 469, 497, 532 | 6,615 |
| `handoff` | 76 | 1,806, 1,792, 1,720 | not timed |
| `serve`: one replica, from killed to serving | 88 | 178, 243, 178 | 1,076 |
| `serve`: all three | 47 | 233, 243, 267 | 1,257 |

Starts are seen by asking every 20 ms, with the files in the page cache.

| TypeScript, in a new Node 20 process | Small | Large |
|---|---|---|
| `join` | 84 | 96, 82, 125 |
| `resume` | 84 | 103, 80, 133 |
| `sendText` | 52 | 59, 50, 45 |
| `list` of the roster | 34 | 1,895, 1,442, 1,725 |
| `pages` of 283 commits, and of 5,000 | 106 | 1,307, 1,226, 1,347 |

In Chromium 156, `pages` checked 5,700 to 9,000 commits a second, in three passes over 5,000 short messages from a home on loopback, on a busy machine.

`--only return` times a reader of messages who comes back after 100,000 joins and 100 messages. In the small group, on a busy machine, the Rust library took 7 ms, and TypeScript 95 to 170 ms.

The widest gaps: TypeScript's roster takes 40 times its limit on one core. An audit takes a
stream's joins in order on one task, which holds the huge group to 270,000 commits a second.
