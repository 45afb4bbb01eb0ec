# The check of 0.7.0

By a model that wrote none of the product. It listed what the brief and the manual promise, recorded what clients sent and got on real processes under faults, and judged that record.
[`checks/all`](../../checks/README.md) repeats it. The final runs were on a release build of `e3b16cd2`, on one machine at a load of 50 to 170, so no time here is a benchmark.

**17 of 19 runs passed.** One failed on a wrong rule, and one on a limit that the manual states and the rule does not know. No run lost a receipt outside a declared loss, used a position twice or showed anyone too much.
**Of two new scenarios of overload, one fails two gates, and the other was void.**

## The promises

| Promise | Parts | Rules |
|---|---|---|
| **Saved**, through one replica's crash and its old, empty, damaged or full disk | `faults`, `switch`, `copies`, `siege`, `aftermaths`, `stories` | `receiptsKept`, `exportsHoldEveryReceipt`, `powerCutsLoseNothing`, `copiesOutlastAReplica` |
| The same through the loss of a zone, and while replicas are added, moved and removed | `zones`, `mixed` | `receiptsKept`, `backupsHoldWhatWasSaved`, `noLiesOrCrashes` |
| A retry lands once, and a refusal is true and final | The first five, and `zones` | `repeatsLandOnce`, `noRefusalAfterReceipt`, `refusedIsNotSaved`, `refusalsAreTrue`, `turnsAreKept`, `badEntriesChangeNothing` |
| **Whole:** values are the fold, up to current heads of one moment | The same | `valuesAreTheFold`, `bansAreTheFold`, `commitsAreAllowed`, `headsAreCurrent`, `headsAreOfOneMoment`, `largeRostersAreOfOneMoment`, and an `audit` of every stream |
| Pages and tails have no gap, and a light reader gets every message | The same | `pagesHaveNoGaps`, `tailsHaveNoGaps`, `screensAreTheNewest`, `exportsAreWhole`, `lightTailsMissNoMessage`, `skimsMissNoMessage` |
| What is purged or expired is withheld, and leaves every disk | `faults`, `standbys`, `replays` | `withheldIffPurged`, `retentionIsOnTime`, `purgedIsNotSent`, `disksHoldOnlyLiveMessages`, `emptiedCirclesAreErased`, `whatIsDueExpires`, and four rules of names |
| **Private:** only one's own streams, from the floor to the removal | Raw bytes in `faults`, `switch`, `copies`, `aftermaths` and `zones`; a prying home in `siege` | `readsKeepToFloors`, `wiresCarryNoSecrets`, `lootIsItsMembersOwn`, `closedDoorsStayClosed` |
| A hidden circle looks absent | The same | `hiddenLooksAbsent`, `strangersLearnOfNoStream`, `circlesLeaveNoTrace`, `statusesShowNoCircle` |
| A channel has its policy's floor and no gap, and a removal from the group ends it | `losses`, `rescues`, `mixed` | New: `channelsBeginAtTheJoin`, `channelPagesAreWhole`, `channelsKeepToFloors`, `aRemovalEndsEveryChannel`. Also `readersEndWithTheHistory`. |
| **One history**, and stale links work during handoffs | All that hand off | `everyoneSawOneHistory`, `tenuresEndInSeals`, `handoffsAreOrderedAndNamed`, `membersAreServed`, `noGroupIsStranded`, `positionsAreUsedOnce` |
| Past capacity, those who wait get in once, and `Busy` did nothing | `faults`, `mixed` | `thoseWhoWaitGetInOnce`, `busyMeansNothingWasDone`. New: `crowdsGetInOnce`. |
| A restore or a rescue loses only what its copy lacked, and everyone is told | `losses`, `rescues`, `mixed`, `restored-apps`, `rescued-apps` | `backupsHoldWhatWasSaved`, `heldGroupsGiveNoReceipt`, `exactlyTheLostIsListed`, `repeatsBringEachMessageBackOnce`, `lossesOpenNothing` |
| Two branches end in one, which the owner chooses | `partitions` | `oneServerGovernsOnceTheyMeet`, `theChosenServerGoesOn`, `theChosenBranchLosesNothing` |
| A standby keeps every living circle | `standbys` | `standbysCatchUpAndTakeOver`, `standbysKeepEveryLivingCircle` |
| A home or an authority cannot fool a client, and no honest server is accused | `stories`, `siege`; every honest part | `nothingFalseIsAccepted`, `aFormerAuthorityIsPowerless`, `rivalBranchesMoveNobody`, `aRebuiltPastIsRefused`, `replaysChangeNothing`; `noLiesOrCrashes` |
| Outboxes, saved states, unread counts and replaced keys | The three parts with apps | `outboxesLandEachItemOnce`, `outboxesKeepTheirOrder`, `appsEndWithTheHistory`, `devicesAgreeOnWhatIsUnread`, `aReplacedKeyEndsAtItsCommit`, and five more |
| Nobody holds others up, and a rolling restart fails no join | `stories`, `faults` | `greedHoldsUpNobody`, `usersGetAroundALyingHome`, `usersGetInOnceStrangersLeave`, `aRollingRestartFailsNoJoin` |
| 0.6.0's data and profiles open whole | `--upgrade-from` | `upgradesKeepEverything`, `oldRightsStayAsTheyWere` |

**No rule here checks** the following. The lab, the simulation and the tests have parts of them.

- The brief's scale, any time of a join, and that paging stalls no join. Nor most of the manual's waits.
- That the old server gives no receipt beside a rescue. Such receipts count as part of the loss here. A script checked it, [below](#scripts).
- That a jump has a cause. Wrong clocks, false warrants, a lying source of a handoff, parcels, and disks that all go back unnoticed.
- Purges, retention and the fold's values in channels, but for the `audit`. Passes, previews, timeouts, lockdowns, guards, quotas and blocks.
- Wake-ups, `server retire`, the timing channel and the page. A power cut here is a kill with a torn log, on one machine.

`mixed` is new, and has channels, zones, changes of replicas, crowds, handoffs, rescues, restores and cut links in one run. Its settings are the defaults, but that one of its two authorities names a witness. Its six steady writers are moderators, since a newcomer's quota would silence them.

## That the checker can fail

Each of the 106 rules has one or more doctored copies of the run's own record, and passes only if it fails on each. A run that has no case to doctor fails too. All 106 passed in that way in the final runs.
Two early runs of `mixed` failed so, because nobody had been told of overload. The new rules also failed on a real bug, K2320.

A position that a jump skipped had been read as the jump's own. One was planted in a record by hand, and three rules now fail on it.

## The final runs

The seed was 7070, and 7071 for the second `mixed`. Each ran once. Faults count kills and pauses of apps too.

| Run | Faults | Rules | Cases | Outcome |
|---|---|---|---|---|
| `faults` | 24 | 56 | 321,057 | Passed |
| `faults --cuts --fronts` | 69 | 56 | 347,281 | Passed |
| `stories` | 28 stories | 13 | 3,017 | Passed |
| `siege` | 51 | 30 | 63,101 | Passed |
| `switch` | 31 | 39 | 103,513 | Passed |
| `copies --fronts` | 59 | 39 | 84,190 | Passed |
| `aftermaths`, 180 s | 146 | 38 | 167,784 | Passed |
| `zones`, 180 s | 206 | 38 | 167,760 | Passed |
| `losses --cuts --fronts` | 17 | 13 | 17,193 | Passed |
| `rescues --cuts` | 13 | 13 | 14,653 | Passed |
| `mixed --cuts`, 240 s, with 3,900 joiners | 83 | 14 | 103,564 | Passed |
| The same, with 5,250 | 82 | 14 | 132,854 | Passed |
| `partitions --cuts` | 5 | 10 | 11,440 | Passed |
| `standbys` | 7 | 4 | 1,021 | Passed |
| `replays` | | 3 | 75 | Passed |
| `apps --cuts --fronts` | 198 | 13 | 46,441 | Passed |
| `restored-apps --cuts`, 180 s | 525 | 14 | 203,939 | **Failed:** 4 violations |
| `rescued-apps --cuts --fronts`, 180 s | 561 | 14 | 168,572 | **Failed:** 49 items, under two rules |
| `--upgrade-from` 0.6.0 | 1 | 3 | 54 | Passed |

The two runs of `mixed` had 21 changes of replicas, 15 outages of a zone, 11 handoffs, 3 rescues, 2 restores and 5 rushes.

**`restored-apps`: the rule was wrong.** Four devices counted 30 or 95 fewer unread messages than it expected. A later backup had brought back a branch, and both libraries counted from their user's marker on that, as the protocol says. The rule looked only at the last marker.
It now takes the furthest, and is still exact. The same record then passed.

**`rescued-apps`: a stated limit.** One TypeScript sender with no home fell behind over several rescues. Some 300 of its items landed together, and the next rescue took them. Its store had kept the text of exactly the newest 256, as the reference says, so the 49 before them ended as `Lost` and were not repeated.
That status was true. The rule is unchanged, so such a run fails again. The reference now names the limit where it says that lost items are repeated.

## Two scenarios of overload

Their author had read other scenarios, but nobody had tuned to these. They ran on eight shared cores, and were written for twelve.

| Scenario | Outcome |
|---|---|
| `extra/island.toml`: two homes behind a thin, long link | **`everyone_in` and `paging` fail,** in a valid run: 636 of 13,087 took over 30 s. The ten other gates held. [K2322](../bugs/K2322-a-restarted-home-behind-a-thin-link.md) |
| `extra/ticket-drop.toml`: two spikes from twenty homes, a handoff and a leader's death | **Void twice,** since the lab was 251 and 338 ms late. Every gate held in both. The longest join took 11.8 and 4.5 s, and the neighbouring group's p99 was 2.1 and 1.7 s, beside a median of 0.1. |

## Scripts

These are outside the repository, and ran on the final build.

| Trial | Outcome |
|---|---|
| 150 groups are handed off at once, five times, through power cuts of either side and the home, a cut and pauses | Passed: 8,827 receipts |
| Writes meet a quota through a home, and are sent again after power cuts, handoffs and a renewal | Passed: none of 435 landed |
| [The trial of forks](a-newcomers-trials.md#trying-to-fork-a-group), two seeds | Passed |
| [The model of features](a-newcomers-trials.md#features-and-faults-together), 919 steps | One complaint: a pass that it took for new was refused as used. It had made that user's passes within seconds of one expiry, and two with the same are one pass. That is likely, and not proven. |

## What was found before the freeze

| Find | Then |
|---|---|
| `siege` with seed 42 called the refused purge of position 0 false | The model was wrong, and knows that rule now. |
| It also met a `SetHome` that nobody had asked for | The product was wrong: K2149, in both libraries. Fixed. The libraries write none now, so that rule is as it was. |
| [K2320](../bugs/K2320-node-keeps-a-dead-connection.md): Node used a dead connection for good, and kept 30 joiners out for two minutes | Fixed at the second try. The script then passed 14 rounds. |
| [K2321](../bugs/K2321-a-newcomer-cannot-refill-from-the-leaver.md): a new replica cannot refill from the one that leaves | Open |

Of eleven runs on a build from 18 minutes before the freeze, four failed. `mixed` met K2320 and K2321. `standbys` did not get through its set-up at a load of 250. `partitions` and `rescued-apps` failed on their own set-ups, which are mended below.

## Changed tests

| Test | Verdict |
|---|---|
| `promises::thousands_of_circles` | Mended: one replica must serve, and the others may be unfit only for their disks. |
| `recovery::a_replica_that_falls_seconds_behind_…` | Mended by `lag_alone_stops_…`, which was seen to fail without the check of the lag |
| Two of `net`'s tests of failures | Mended: they run in both framings. |
| `wake_ups`, `refusals`, `operators.test.ts` | Stricter, with the fixes of K2185 and K797 |
| The simulation's limit of 180 s, `caused_commits`, `growth`, `homes.test.ts` | As strict |
| `browsers.test.ts` | As strict while the home works, which is all that the manual promises |
| `jumps`, `fuller_copies`, `hidden_surplus`, `timeouts` | They follow rules that were meant to change. |
| `strays`, `missed_handoffs` | The same, at a cost: a frozen standby or a dark hint delays a newcomer by a second again. |
| `held_heads` | **Weaker.** It avoids circles with a jump, which take 670 bytes for its limit of 650. |
| `stolen_devices::a_move_that_the_home_cannot_be_told_of…` | **Slightly weaker.** Its first try may fail, with one true error. |
| The simulation's rescues | **Weaker.** The owner may take the risk after any change of witness in the ending, where only one kind of change had allowed it. |

The router's stories, the maps' property tests and tests that changed after `99d1b126` were not read.

**No second reader** has seen these changes to `checks`:

- The model's refused purge, and the furthest marker.
- `partitions` repeats the operator's word after a fault, since a server that has lost power behind a cut asks for it again.
- A rescue waits until `standby show` names a witness, but only if a link was cut since the appointment.
- A `tail` that exits 3 during a hold, before it has printed anything, is started again.

## Arguments that no design can do better

From reading. Nothing was built.

| Argument | Verdict |
|---|---|
| K60; K1770 behind a cut; K6's disks that all go back, and its write under way | Not refuted |
| K63, a reader who skips | Holds for formats of hashes and signatures, and not for a reader who has read the demotion. |
| K1593, a forgotten dismissal | **Refuted.** The group's server could go on needing the old lease until both others have stored the change. |
| K1593, a copy of a clean stop | A choice. To stop in both worlds is a price that an unclean start pays already. |
| K6, a snapshot of memory | Holds only if the machine cannot see that it was resumed. A jump is harmless after a pause too. |
| K2142's rest | A price, and since fixed |
| A server that is paused with its clocks | A price: another server's word for each commit would close it. |
