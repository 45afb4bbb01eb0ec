# A replica signs only heads that a fellow has had

**Built, and withdrawn.**

**Problem.** A replica whose state was wrong signed it until the next comparison, about 12 s ([K67](../bugs/K67-two-faults-lose-commits-silently.md#a-replica-whose-state-is-wrong)). An earlier attempt held back each view until a peer's digest matched.
It cost a round trip, and hung 8 runs of 29, since a refill reads the published view.

**Design.** Views are published as before, and only *signing* waits.

- A view's *sum* is the XOR of eight bytes of each head that its server may sign. An id covers its stream's history and state.
- Each replica keeps a call open to each fellow, on which it is sent the sum after each command. A sum names a state by itself, so no index of the log is compared, and replicas need not publish at the same entries.
- An answer is signed once a fellow has had that sum or a later one. Tails are filled from the latest such view, and never wait.
- The sum is taken anew from the difference of two views at each publication. So a change of heads that is no commit cannot leave it wrong.

| Option, weighed on paper | Why not |
|---|---|
| Hold back the view | Refills, checkpoints and every wait on the log would depend on a fellow. |
| Ask a fellow before each signature | A round trip |
| Compare only at a start | It passes the expected failure, and misses memory that fails later. |
| A digest of all state after each entry | A clone of the view for each entry |

**Cost.** No round trip, but at a follower half of one: both followers apply an entry at about the same moment, and the other's word must then cross. At the leader that word comes with the acknowledgement.
On simulated time, with 20 ms for every message, a write takes 80 ms at the leader and 100 ms at a follower. Without the wait it takes 80 at each. Processor time, and a join under load, were not measured.
Each publication with a commit sends a small frame to each fellow. With one replica down, answers wait for the slower of the other two to apply, where they waited only for its disk.

**What it does not cover.** A wrong refusal changes no head. A fault between the comparison and the signature is not seen. A handoff's copy is not held back, and is checked by its target and the owner's mandate. A log with one voter has nobody to ask.

**Withdrawn.** It is commit `4cfa3ea2`, and was taken back the same day, since three tests failed with it. All three are traced, and none was its fault. It had moved their draws.

| Failure | Cause | Seen without it |
|---|---|---|
| The simulation's seed 18 at `b94e7ce0`: a tail stayed one commit short | [K2020](../bugs/K2020-a-homes-replicas-relay-in-a-circle.md) | Yes, staged |
| `false_waits::a_forged_word_…`, at 15.6 s against 15 | [K2021](../bugs/K2021-statuses-buy-a-home-time.md) | Yes, for another seed |
| `promises::thousands_of_circles_…`: a replica did not serve within 60 s | The test leaves 8 MiB of disk, and those circles' checkpoint does not fit. The replicas then rightly say that they are unfit, and go on. The test passed only if all three had caught up before that was first tried. | Yes, after unrelated changes |

**Why it stays out: its cost.** In `smoke`, the authority took 21 to 29% more processor time than 0.6.0 with it, and 7% more without it. Those are runs of different builds, so the share is a guess.
It sends six frames for each publication, where the log's round has eight messages, and each join at a follower waits for one more crossing between zones.

Not tried, on top of [the beat](the-logs-pipeline.md), which makes publications rarer under load: have only voters send sums, and have a feed that waits take its next turn in place of a task.
It changes the timing of every test of the server, so it needs a whole run of them and of the simulation.

## A second look, on top of the beat

[The patch](agreed-heads.patch) is the same design for 0.7.0, and keeps four times as many sums, so that a replica which lags by a second still finds its own. Its five tests passed, among them the expected failure, shortly before it was rebased. It was not built again after that.

**It is still left out, and K67 stays open.** The reason is no redesign, and nothing that failed. The whole suite and the simulation were not run with it, and it moves the draws of every test. Two runs of `smoke` with an unoptimized build were void, so there is no new figure for processor time.

| What it costs | How that is known |
|---|---|
| Half a round trip between replicas for each join or write at a follower | Its test, on simulated time |
| Six small frames for each publication. The beat bounds those at about 1,500 a second for a log. | Arithmetic. An overloaded authority's links are what fills first. |
| With one replica down, every answer waits for the other's applying, and so for its checkpoints | By reading. Today a slow follower need only sync. |

| Cheaper, on paper | Why it is no fix |
|---|---|
| Agree only after a start or a refill | It costs nothing under load, and covers a damaged checkpoint. But it misses what goes wrong while a replica runs, which is K67. |
| Send the sum with the log's next message | No frames, but each answer would wait a further beat, and an idle log would need a round for it. |
| Listen to one fellow only | Half the frames. Each death of that one would stall answers until it is noticed. |

## A third look, with the whole suite

[The patch](agreed-heads.patch) now has the cheapest form that was found. Only voters send sums, no task waits for a replica that is no voter, and it is off while a voter runs 0.7.0, which sends none.
Its tests pass, among them the expected failure. About 1,380 of the server's tests were run with it, and five failed that passed without it, on a later base:

| Test | Showed |
|---|---|
| `calming::a_link_that_stutters_…` | One of its settings broke a bound |
| `quotas::retracting_one_message_again_…` | 700 taken, for 800 |
| `promises::thousands_of_circles_…` | As in the first attempt |
| `standbys::nor_does_it_hide_one_that_they_hear_of_before_it_serves` | No write within 10 s of a rescue |
| `privacy::a_replaced_key_shows_none_of_its_users_circles` | The two histories' answers differed |

None was traced, and the last may be a real leak. **So it is still left out, and K67 stays open.** Processor time was not measured.

Not built: followers that listen only to their leader, which costs them a whole round trip by reasoning. And signing while a fellow has agreed within the last second, which would cost no wait, and shorten the 12 s without closing them.
