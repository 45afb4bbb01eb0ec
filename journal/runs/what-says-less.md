# What says less than in 0.4.0

A model that wrote none of the product made these lists.

## Promises that say less than at 065a8f4b

1. Saved, Whole: a declared loss is an exception. New groups have the standing order, so their authority can take verified commits back, in public, unasked.
2. One history: not after `server reopen --anyway`, or a reopening whose witnesses all missed an earlier one.
3. Private: warrants (keys, roles, a setting) and the places of one's own texts come from below the floor. A vouch shows about how many groups two servers share.
4. Whole: a backward read of messages gets only the purges of what it shows.
5. A former authority can fool a newcomer for 10 s after the witnesses know, plus clock error (vouches). It was about 1 s.
6. Erasure: a circle that a moderator empties in a guarded group stays 30 days (was 310 s). While a standby is away, an emptied circle's name, topic and members stay, and a dormant circle stays whole. A source hears of the last authority within 5 minutes (was 1).
7. A home that is cut off: 5 s, or 3 s and 16 round trips if longer; idle tails 5 s more (was 4).
8. Were bugs, are now stated limits, whole or in part: K6, K28, K32, K42, K58, K60 to K69, K119, K168, K184. K65, K119 and K168 are exceptions to the brief's "nothing reveals hidden circles".
9. Since aa2afcf0 only: the standby's part of 6, and Shared room no longer says that `status` fails (it was false).

## Tests that say less than at 065a8f4b

From [the changed tests](changed-tests.md), a reading of all changes since aa2afcf0, and a comparison of all tests' names. Earlier changes were not read again.

1. (None: `cut-off.test.ts` has its 5 s again.)
2. `routes::the_tails_of_a_distant_home…`: 5.4 s at 150 ms, and 5 s more when idle.
3. `telling_homes::a_small_home_hears…`: no source that leaves a card out.
4. TypeScript's `routing`: a former authority's `Busy` holds a client for 13 s.
5. `slow_links`: handshakes after the second call are not counted. Two tests of listings no longer count `member`'s requests.
6. `leaps`: no restore with two fast clocks. `twoReleases`: no home that is awake during the handoff.
7. Two tests of `net` cover only HTTP/2. Unread short snapshots have no bound.
8. A relay's false skip need only miss the signed head. Fuzzing lets a failed command drop the backlog.
9. The simulation: half as many false runs judged directly, and fewer of the old settings.
10. The judge excuses a waiting circle, all refusals of a user whose join a rescue lost, and any expiry in an empty circle.
11. `checks/`: `hiddenLooksAbsent` passes a dead offer's `WrongTurn`; `circlesLeaveNoTrace` allows a `Home`.
12. The lab: a run that lacked sockets is void even with a gap; waits in a whole outage are not counted.
13. `overload.rs` has a kinder model of handshakes. `trust.test.ts` has no forged message on a page that its home serves.
14. Newer than 065a8f4b, and loosened since aa2afcf0: the log's `rounds.rs` (301 read rounds for 159; six times the rate for the same sharing), and 16 light tails at once for 32.
