# Links that can fill

## The problem

On real machines, a pause of the authority brought a stampede that outlasted it. The simulation could show
nothing of the kind: any number of requests cost nothing, and so did a connection.

## The model

A link passes so many packets a second, both ways together. Each connection has one packet at a time in its
queue, so connections share it equally, as under TCP. One queue for all messages would have put Raft's
heartbeats behind the whole backlog, which no design could survive. What a connection has been handed uses the
link even if its caller gives up. A handshake is 12 packets in two round trips. No packet is dropped and no
connection times out, so the model is kinder than a real network.

## Figures, with calls and follows between home and authority

400 members at four homes, 24 open tails, 40 writes and 10 joins a second, 2,700 packets a second at each
replica, and an outage of 12 s. The calm load took 42% of the busiest link. One seed.

| Outage | Requests for each that a user made | Recovery | Failed requests | New connections |
|---|---:|---:|---:|---:|
| None | 1.04 | 0 | 0 | 0 |
| Leader down | 1.08 | 0 | 0 | 8 |
| Leader paused | 1.10 | 0 | 0 | 0 |
| Leader cut off from its fellows | 1.09 | 0 | 0 | 0 |
| Two replicas down | 33.3 | 3.1 s | 0 | 827 |
| All down | 61.9 | 7.2 s | 55 | 1,274 |
| All paused | 16.0 | 6.0 s | 19 | 1,365 |

The limits are 2 and 5 s. With 200 open tails and 3,000 packets a second the last two took 11.8 s and 8.5 s to
recover, but the six runs took 131 s, against 35 s for these.

## Figures, with trunks

The same load and seed. The calm load took 39% of the busiest link, and no request failed.

| Outage | Requests for each that a user made | Recovery | New connections |
|---|---:|---:|---:|
| None | 1.11 | 0 | 0 |
| Leader down | 1.13 | 0 | 11 |
| Leader paused | 1.13 | 0 | 2 |
| Leader cut off from its fellows | 1.16 | 0 | 2 |
| Two replicas down | 1.18 | 0.7 s | 30 |
| All down | 1.18 | 0.6 s | 32 |
| All paused | 1.09 | 0.3 s | 11 |

The first run with trunks failed the last row. Three changes followed, each on top of the one before.

| Change | Requests for each that a user made, all paused |
|---|---|
| None | 2.61, on one seed |
| A home's openings all succeed when a pause ends. Each better one took the trunk in turn, and the backlog was sent again each time. Now only an opening that was begun to improve the trunk moves it while requests wait. | 1.28 to 2.47, on five seeds |
| The model's own mistake: a connection had one queue for both directions, so answers and pongs waited behind the backlog's requests, and the trunk moved again. | 1.44 to 1.81, on eight |
| A frame from before the pause counted as proof that the old replica worked. It was sent the backlog, and refused it. Now only a pong or an opening ends an outage. | 1.09 to 1.11, on eight |

After the first change the test's seed passed with 1.79, and two of four others did not. The figures for calls and
follows were taken before the model's mistake was mended.
