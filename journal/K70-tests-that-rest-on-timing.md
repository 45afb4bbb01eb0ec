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

## Found since, and not traced

`shared_pages::a_gap_crosses…`, `retiring::a_home_that_was_down…` and `lost_links::users_join_and_follow…` failed in a build that made one more write at a start. The first then sent 22 MB for a gap of 3.4 MB.
The simulation's quick set misses a rare ambush when a change shifts its draws. The story `keptOrder` fails with "the authority named no attempt", and CI does not run it.

"a link that names a tenure which never was fails…" failed once, because the client took another replica's card, with the same content and a serial 2 ms later. It now compares all but the card's serial and signature. Nobody else has checked that change.
The Rust test of that name later failed in the same way, by 7 ms, and has the same change.
