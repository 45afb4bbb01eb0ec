# A home gives up a write as an outage ends

**Open.** It has no expected failure, and it now and then fails "a tail stays open through an outage" in
`clients/typescript/test/homes.test.ts`. That test is right, and unchanged: the specification says that a home holds a request
through an outage.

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

**Likely cause, from reading.** `dispatch` in `crates/trunk/src/home_end/requests.rs` fails a request that has been sent `SENDS_MAX`
times, or that every replica that is not lost has refused. Sends to paused replicas count, and so do refusals by replicas that have
no leader yet. Which of the two strikes was not traced.

**To mend.** Count sends anew when a trunk opens after an outage, but keep their numbers for `may_be_done`. Hold a refused request
while a replica is still lost. Begin with a test of each in `home_end/tests.rs`.
