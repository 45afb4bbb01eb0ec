# Trunks

**Problem.** Between a home and an authority the only primitive was a call. A tail was one call, task, timer and retry
loop for each stream at each replica of each home, and the home borrowed the user's hedging link, so retries nested three
deep. Silence meant both "slow" and "dead". On 90 machines a pause of 15 s brought 17,000 connections and 288 missed
deadlines, and the join p99 around a handoff was 829 ms. [The simulation](simulated-capacity.md) shows the same
multiplication with no real socket.

## What was chosen

| Question | Options | Choice, and why |
|---|---|---|
| How do requests travel? | Frames inside one two-way stream, with our own ids and flow control. Or one HTTP/2 call each, on the trunk's connection. | Calls. HTTP/2 already gives ids, cancellation and windows, an answer never waits behind a batch, and pages keep their own connection. Only batches go down the long-lived reply. Not measured against the other. |
| Who holds the trunk? | Each of a home's replicas. An elected one. A ranking by the two keys. | The ranking, [later by the home's key alone](thin-answers.md#what-went-wrong). Each replica goes through those ranked before it, so there is no circle and nothing to agree on. It costs two thirds of requests one more local hop. |
| Who retries? | The user, the home, or both. | The home, at most twice for a request. `Failover` has no I/O: silence leads to one ping, then one opening at each other replica, however many users wait. |
| How does a user tell slow from dead? | Time limits, or status frames. | Status frames on shared timers, with no counts. A home that only says "wait" is gone around at 60 to 85% of the time limit, so an outage shorter than that costs the authority no connection. |
| How is a tail known to be whole? | Signed heartbeats for each stream, or spot checks. | Spot checks. An idle client in 51 streams fell from 307 MB a day to 4.9, extrapolated from 224 s of socket counters. |
| When do homes connect to a successor? | At the redirect, or on notice. | On notice, a fixed 250 ms before the freeze. |

Two things got worse for users. A home that is cut off from the authority is gone around after 12 to 17 s, where it took
1.6. An idle direct tail leaves a frozen replica after 33 s, where it took 11.

The home's end has since been [rebuilt](the-homes-end.md).

## What went wrong

- **Following from a later position skipped a removal.** A home could name a position past its last reader's removal,
  and so go on reading. A follow now checks the grants again and is clamped to the stream's size. A review then found
  the same through a former authority's grant.
- **Tails stopped at the seal.** One cluster run broke `no_gaps` for seven tails. A home's replica that had moved to the
  new tenure was never sent the old one's last batch by its sibling. No test had ended its load within a second of a
  switch. The simulation now does, and shows it in 9 of 200 seeds with the mend out.
- **A first join to a far group took six round trips.** The replica that the user called looked the group up on its own
  connection, and the trunk's owner then made another. In `avalanche.toml` 188 of 1,401 such joins took over 480 ms. With the
  lookup made by the owner, on the trunk's own connection, 3 did, and the calm p99 fell from 515 to 365 ms.
- **Full jitter has no floor.** Direct users made 18 to 24 tries for each request in an outage, since each try asked all three
  replicas. Doubling the backoff's cap was the wrong answer, and was taken back. Once all have failed, a try asks one.
- **A slow reader never got back.** At 256 kbit/s with stalls, a resume took 49 s. Its snapshot carried up to 1,024 slots of
  each gap, about 245 kB, and during a stall the client asked all three replicas and its home, so four copies shared the link. A
  snapshot now carries 128 slots of a gap, and a link drops its other calls once one answer is coming. A gap of 129 to 1,024
  slots costs one more round trip for it. The old lab held slow readers to no deadline, so nobody knows if this was new.
- **A snapshot came after the news of a later tenure**, when a handoff fell between its check and its event. Only a run on a
  starved machine showed it, as 17 clients that "went back". Tenures are now announced on either side of the snapshot.
- **Changing tests to fit.** An independent review of the rewrite found five tests weakened without reason, and restored them.

## Runs of `avalanche.toml`

One run each, on 90 machines with 80 ms between two sites. The reports are in [runs](../runs).

| Build | p99 around the switch, ms | Calm p99, ms | Handoff, s | |
|---|---|---|---|---|
| `c44e03b` | 829 | | | Measured earlier, on the same layout |
| `6cb4bd2`, trunks | | | about 29 | Void: four records were lost. Joins of the five seconds with the switch had a p99 of 1,160 ms. |
| `6cb4bd2` again | 522 | 515 | 20.3 | |
| With lookups by the owner | No joins | 370 | 54.2 | The target's log changed leader about eight times during the copy, for no cause that was found. It has not recurred. `no_gaps` broke. |
| `b4eb3bb`, with one batch of signatures a request, and the frozen group's checks ahead of bulk work | 493 | 365 | 23.3 | |
| `58924a0`, with the fair queue and no pacing of sends | 504 | 353 | 19.9 | |

The last three figures for the switch are within the spread of single runs, so those changes show no gain there.

## Where the switch's time goes

The guess was that the new authority's processors were full of handshakes and subscriptions. A profile of one replica says not: its live
threads used at most 1.5 of two cores in any tenth of a second. The wait is a chain of steps, timed in the run with lookups by the owner:

| Step | ms | Of which the network |
|---|---|---|
| Commit the freeze | 10 | |
| Send the last 74 kB, and hear that the target is ready | 115 | 90 |
| Commit the release, with 251 seals | 18 | |
| Send the seals | about 48 | 48 |
| Check them, behind other bulk work | 40 | |
| Import them and activate | 37 | |
| In all | 268 | 138 |

A join that arrives at the freeze has then still to be committed and answered, with some 900 other requests that waited, and to
cross the link once or twice. The first answers come about 350 ms after the freeze, and the backlog is gone 200 ms later.
The lab's `handoff_pause_ms`, 147 to 172, is shorter because it starts at the old tenure's last receipt, which is itself late.

Not tried: building the seals at the target while the release is committed, so that activation is one signature; and letting
joins pass writes and subscriptions in the backlog.

## Left

- The commit p99 is about two round trips even when idle. The likely cause is that a writer has one request in flight.
- The copy checks every signature now, and moves about 100,000 commits a second on two cores a replica.
- Entering a circle still ends a tail, and the client opens it again.
- A blackout still brings 3,939 connections, and `lanternfall.toml` 3,324. Whose they are was not counted.
- In `lanternfall.toml` writes paused for up to 1,214 ms, of which the handoff explains 263. A home has no connection ready to
  the authority's other replicas, which may be why a killed one costs so much.
- In `long-tail.toml` the dead home's users exhaust the clients' sockets. The cause was not traced.
