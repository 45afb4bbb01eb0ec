# Fronts

## The problem

A home had one process or three, and one of them had every trunk, so three carried 1.9 times what one did. The largest home of `full-house.toml` has 60,000 members online.

## The design

A home's replicas already went through each other: each is ranked, and uses the trunk of the first that runs. A front is one more process in that ranking, after all the replicas, with no way of its own to an authority.
That took one line in `HomeEnd`, and brought failover, restating, outages and handoffs with it. Only the chosen options below were built.

| Question | Options | Chosen, and why |
|---|---|---|
| Chains and accounts | Ask a replica on a miss, or mirror them whole | Whole. Nearly every joiner is new to a front, so asking would add a round trip to each join. An account costs 32 bytes and its table's slack. |
| Its own server's groups | Pipe each tail from a replica, or open a trunk | A trunk, whose home is the server's own key and may carry any member. Piped tails share nothing, and one slow reader would fill the window of the connection that they all use. |
| Other servers that call a front | Refuse them, and add the fronts to the card; pass each call on; pass the connection on | The connection, by the name in its handshake. Cards are in hashed history, so a second list is dear. Passing calls would put strangers' unread replies on one shared connection. |
| All replicas are lost | Call authorities directly, or stop serving | Stop. A slow moment would otherwise send every front to every authority. |
| Which replica has a trunk | By authority, or by group | By group. The first plan was by authority, which is one line. But a handoff would then move the group to a replica with no screens and no measure of its traffic to warm the link by, just when it matters. The price is up to three trunks from a home to one authority. |

## Who fills in answers

At first the replica did, and sent each answer on whole. If every front named only what it held itself, each screen and page would cross the wide area once for each front. So there are two levels:
a front keeps what whole answers show, and once that is enough for an ask, the replica passes the thin answer on. A screen of every commit stays with the replica, since only it knows which commits are on their way.

A second reader's screen and history of 640 kB then take under 40 kB between the two. At 1,000 joins a second on a shared machine, the replica took 0.37 and 0.49 cores with this, and 0.52 and 0.59 without. The front took 0.66 and 0.78,
against 0.71 and 0.80. A third run of each got only half of the front's core, and served under 600.

## Windows and returns

A trunk's window was 512 requests at any distance, and members who came back queued in it ahead of joins. Now it holds a rate's worth of the least round trip that the trunk's own calls have shown. The smoothed one would
grow with the queue that the window causes. Resumes have a small window of their own. At the authority they already shared rounds of confirmation, and had their own share of its queue. Neither change was timed by itself.

## Figures

By `scripts/measure-fronts`, on 32 AMD EPYC cores that ran nothing else, three runs. The host took cores away in the second and third: they waited 4, 163 and 530 s for it.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One front of one core, offered 1,500 joins a second: served; its cores | 1,501; 0.94 | 1,501; 0.91 | 1,175; 0.95 |
| Four, offered 5,500: served; each one's cores | 5,236; 0.97 | 4,822; 0.96 | 4,086; 0.91 |
| **Four over one** | **3.49** | **3.21** | **3.48** |
| The replica's cores behind four | 1.50 | 1.48 | 1.07 |
| One front's cores for 40,500 frames a second | 0.51 | 0.51 | 0.67 |
| Each of four's, for 151,800 | 0.58 | 0.57 | 0.59 |
| `returns.toml`, join p99 in ms: calm | 16 | 18 | 64 |
| While 50,000 come back in 10 s | 44 | 364 | 3,297 |
| In the 4 s after a front with 6,700 readers dies | 295 | 673 | 1,422 |
| Reconnect p99, ms | 641 | 5,766 | 13,790 |
| A home of one process at 2,000 joins a second, µs a join | 960 | 935 | 970 |
| The same at `065a8f4b` | 935 | 885 | 965 |

**3.5 times is just missed for joins.** The four were past their capacity, and the one was not quite at it, so for equal processor time the first run gives 3.4. Four carried 3.75 times the frames, but neither was full: for equal
time that is 3.3 in the first two runs. No shared part was at its limit. The likely cause is that the lab's clients then fill the other cores, which share caches with the fronts'. That was not shown.

**Returns still delay joins**, by 4 ms at the median and 28 at p99 in the quiet run. After a death the returning clients' handshakes all come at once, and share the lab's cores with the joiners, so that figure is an upper bound.
A resume does cost less than a join. On a shared machine at 1,000 a second it took 0.58 to 0.65 ms at a front against 0.66 to 0.78, and 0.7 to 1.1 ms at the authority against 1.8 to 2.4.

**A join's cost at a home has not fallen.** The guess was that decoding and encoding from hop to hop was much of it. The profile of a front on one core says otherwise:

| Part | Share |
|---|---|
| The kernel: accepting, sending, receiving and closing | 19% |
| TLS, of which the handshake is 12% | 19% |
| Filling in and encoding the answer | 11% |
| All decoding, and encoding the request again | 7% |
| The user's signature | 4% |
| The rest, in pieces of under 3% | 40% |

So passing bytes on could save 7% at most. Two designs were measured. Filling in at the front moves work, and saves a fifth of the replica's. One core for each process saves the wakings between threads: a join then takes
610 µs at a front, but the hop through the replica adds 290. Half would need fewer bytes in a first screen, which is 32 kB here, and a resumed TLS session.

## Memory

A home's memory had not levelled off in 21 minutes. By reading, the cause is that it keeps followed streams' blocks until its cache of 128 MiB is full, which takes that long at 100 kB a second. So a run offered 4 MB of messages and 150 joins
a second for 300 s. Every 29 s the front had 236, 285, 302, 300, 306, 326, 326, 325, 327 and 326 MiB, and its replica between 181 and 188. Nothing was changed. An earlier run of 200 s, when the replica still filled in every answer,
had it at 281, 285, 291 and 288 MiB in its last minute.

## What breaks first

By arithmetic on the above: one group's requests all pass through one replica, at about 3,500 a second for each of its cores, and one trunk's window is sized for 12,800 a second.
