# A home gives up a write as an outage ends

**Fixed, but for [very slow disks](#what-is-left).** It had three causes. It now and then failed "a tail stays open through an outage" in `clients/typescript/test/homes.test.ts`. That test is right, and unchanged.
It failed once more at a load of 160, within minutes of the fix, in a build that may not have had it. The table below was not taken again.

**What happens.** All three replicas of the authority are paused with a write under way, and resume at different moments. Within
50 ms of saying `Idle`, the home answers the write with `Unavailable`. The client sends it again, and gets its receipt.

**To see it.** Repeat that test's outage on one cluster, and delay each `SIGCONT` at random.

| Program | Greatest delay | Writes sent more than once |
|---|---|---|
| This round's main | none | 0 of 44 |
| This round's main | 150 or 700 ms | 0 of 93 |
| This round's main | 60 or 250 ms | 3 of 66 |
| 0.6.0, with its own client | 150 or 700 ms | 6 of 75 |

So it is older than overload control and vote-outs. The failure in CI left no frames, so it is matched only by its symptom.

**Causes.** `dispatch` in `crates/trunk/src/home_end/requests.rs` failed a request in two ways. Each has a test in `home_end/tests.rs` that was seen to fail.

| It failed a request that | Now |
|---|---|
| Had been sent three times, also to replicas that were paused | Sends count anew when an outage ends. |
| One replica had refused, while the others were silent | It is held until a ping is answered, and then uses its other sends. |

Three refusals in a row by replicas that have just answered a ping still fail it.

**The third cause.** With those two mended, 2 writes of 91 were still refused on real processes. A replica answers a ping once *any* of its logs has a quorum, and its logs elect their leaders one by one.
So the home sent the write to three replicas whose log for that group was still refusing. A request from a home now waits for its log, for up to a second after another has come back.

To wait whenever another log serves would hold each request of a log that is stuck at one replica. To answer pings only once all logs serve would let one stuck log take the server out.

**Test.** `a_held_write_is_not_refused_although_the_logs_come_back_one_by_one`, with four logs and disks that take up to 40 ms. It failed for 22 seeds of 160, and for none with the wait. With quick disks it failed for none of 12.

## What is left

| Disks take up to | Seeds in which the write is sent again, on simulated time |
|---|---|
| 150 or 400 ms | 0 of 20, with four logs |
| 900 ms | 1 of 10 with four logs, and 2 of 16 with eight |
| 1,400 ms | 2 of 16, with eight |

The client sent each of those 9 or 10 times, and all 32 writes with eight logs got their receipts.
A later try waited up to 5 s, for as long as no fellow served that log either. Of 200 seeds with eight logs and 900 ms, 13 still failed, so it was not kept.
Two of those were traced. The log comes back under its old leader, and the write goes in. About 100 ms later a third replica raises the term, and with such disks the election takes 3 to 4 s, which fails the write. So no wait before the proposal can mend it.
A longer wait would also hold joins at a replica that has just restarted, which another could serve, so it was left. The expected failure is `…_slow_disks_keep_the_logs_seconds_apart`.
