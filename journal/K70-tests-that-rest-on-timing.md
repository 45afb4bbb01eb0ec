# K70: tests that fail now and then, or rest on timing

**Partly mended.** A model that read the journal collected these. The runs below were on a shared machine, with a load of 60 to 100 on 32 cores.

| What the journal admits | Cause | What was done |
|---|---|---|
| After a full disk is freed, only a limit of 400 s bounded how long a server goes on saying `Full` | A replica must first hear of its peers' room. In the tests that takes 0 to 3 ms of simulated time. | **Mended.** `until_room` in `full_disks.rs` gives that step a limit of its own, of 1 s. |
| The test of a firewall that forgets hung in 2 runs of 6, before a mend on a presumed cause | Not proven | `a_read_takes_a_new_connection_when_a_firewall_has_forgotten_the_idle_one` passed 60 of 60, four at a time on two cores. Unchanged. |
| In the story `strangers`, a TypeScript user may need a little over the rule's 5 s | By reading, the client pauses for up to 5 s between tries and must then join, so its bound is over the rule's. | **Open.** The rule was not loosened, and the client is unchanged. The story is not among those that CI runs. |
| `checks`' `faults` exits 1 if no request of its flood meets `Busy` | By reading, a replica must check 4,096 signatures within the pause of 8.5 s, and past 10 s the first entries stop waiting. | **Open.** A starved machine leaves the rule untried, which is reported and is no pass. CI does not run it. `queues.rs` and `overload.rs` meet `Busy` on simulated time. |
| A server did not serve within 30 s of a restart, under a load of 700 | Unknown. It was an older build, and no logs were kept. | **Open.** That load was not tried again. |
| A killed leader once paused writes for 289 ms, where 18 to 90 is usual | Unknown. It is near the 270 ms after which a silent leader is replaced. | Nothing. It is a measurement, on which no test rests. |

None has an expected failure, since a test that fails only now and then cannot be one.

## Tests that hold only for their seed

A second reader, a model, ran each with other seeds. None of them was changed. All are deterministic, but any change in the number of messages draws their seed anew.

| Test | Seeds that failed | Cause |
|---|---|---|
| `shared_pages::a_gap_crosses…` | 4 of 100 | A bug of the home's, [K169](K169-a-crowd-fetched-one-page-each.md). Fixed. |
| `queues::direct_joins_near_capacity…` | 0 of 48 | Its cause was [an early election](K1-two-histories-mixed.md#a-test-that-depended-on-luck), which is fixed. |
| `retiring::a_home_that_was_down…` | 5 of 40, with 21 or 22 calls against a limit of 20 | **Open.** In the run that was traced, 14 told the home of the handoff. The other 8 were the restarted server's [questions for the chain](K6-a-source-learns-that-it-handed-off.md), which are newer than the limit. Both back off. |
| `read_errors::a_trim_during…` | 6 of 16 | **Open.** Each fails in its set-up, where no replica reports the error. Presumably none had to read a record, which was not traced. |
| `guards::a_tail_that_is_behind…` | 5 of 40 | **Open.** Each fails in its set-up: the bystander hears of the true history before all the false commits have come. |

`lost_links::users_join_and_follow…` had a real race behind it, K138, and now runs six seeds. The simulation's quick set misses a rare ambush when a change shifts its draws.

## The story `keptOrder`

It failed with "the authority named no attempt". Its dishonest source is the honest program on old disks, which now asks the group's homes at its start, learns of its handoff, and stands down.
The story now pauses the honest home until the rival branch exists. Its 15 trials and their rule are unchanged, and it passed with three seeds of three. CI does not run it.

"users whose home is cut off write and read again within 5 s" in `cut-off.test.ts` failed once, with one tail at 5,089 ms, while the machine's load was several times its cores. At a load of 40 on 32 cores
the slowest tail of four runs took 3.6 to 3.8 s. It times a promise on real processes, so its limit stays.
