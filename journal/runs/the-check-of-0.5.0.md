# The check of 0.5.0

A model that wrote none of the product listed what the brief and the manual promise, recorded what clients sent and got on real processes, and judged that record.
`checks/all` repeats it, in about eight minutes after the build. [Its README](../../checks/README.md) describes the parts. A rule passes only if it also fails on a copy of the record with a planted fault.

Earlier runs of `checks/` cut no link, and had no outbox, inbox or stolen key. The option `--cuts`, five parts and 13 rules are new.

## The promises

| Promise | Recorded in | Rules |
|---|---|---|
| **Saved:** a receipt outlasts one replica's crash, and its old, empty, damaged or full disk | `faults`, `switch`, `copies`, `siege`, `apps`, `stories` | `receiptsKept`, `exportsHoldEveryReceipt`, `powerCutsLoseNothing` |
| A retry lands once. A refusal is true and final. `Busy` did nothing. | The first four | `repeatsLandOnce`, `noRefusalAfterReceipt`, `refusedIsNotSaved`, `refusalsAreTrue`, `turnsAreKept`, `busyMeansNothingWasDone` |
| **Whole:** values are the fold, up to current heads of one moment | The same | `valuesAreTheFold`, `bansAreTheFold`, `commitsAreAllowed`, `headsAreCurrent`, `headsAreOfOneMoment`, and an `audit` of every stream |
| Pages and tails have no gap, also through fronts that are killed, drained, paused and cut off | `faults` and `copies` with `--fronts` | `pagesHaveNoGaps`, `tailsHaveNoGaps`, `screensAreTheNewest` |
| A light reader gets every message and purge | `faults`, `switch`, `copies`, and the parts with apps | `lightTailsMissNoMessage`, `lightScreensAreTheNewest`, `skimsMissNoMessage`, `appsEndWithTheHistory` |
| What is purged or expired is withheld, and leaves every disk | `faults` | `withheldIffPurged`, `retentionIsOnTime`, `purgedIsNotSent`, `disksHoldOnlyLiveMessages`, and four rules of names |
| **Private:** only one's own streams, from the floor to the removal | Raw bytes in `faults`, `switch` and `copies`; a prying home in `siege` | `readsKeepToFloors`, `wiresCarryNoSecrets`, `lootIsItsMembersOwn` |
| A hidden circle looks absent | The same | `hiddenLooksAbsent`, `strangersLearnOfNoStream`, `circlesLeaveNoTrace`, `statusesShowNoCircle` |
| **One history**, and joiners with stale links get in during handoffs | The same | `everyoneSawOneHistory`, `tenuresEndInSeals`, `handoffsAreOrderedAndNamed`, `membersAreServed`, `noGroupIsStranded` |
| A home, a former authority or the present one cannot fool a client, and no honest server is accused | `stories`, `siege`; every honest part | `nothingFalseIsAccepted`, `aFormerAuthorityIsPowerless`, `rivalBranchesMoveNobody`, `aRebuiltPastIsRefused`, `replaysChangeNothing`; `noLiesOrCrashes` |
| A restore, also twice from one backup, or a rescue loses only what its copy lacked, and uses no position again | `losses`, `rescues`, `restored-apps`, `rescued-apps` | `backupsHoldWhatWasSaved`, `heldGroupsGiveNoReceipt`, `positionsAreUsedOnce` |
| Readers and authors are told what was lost | The same | `readersEndWithTheHistory`, `exactlyTheLostIsListed`, `repeatsBringEachMessageBackOnce` |
| An outbox lands each item once and in order, through crashes, losses and shared stores | 14 processes of both libraries, in each part with apps | `outboxesLandEachItemOnce`, `outboxesKeepTheirOrder`, `outboxesSayWhereEachItemIs` |
| A saved state resumes with nothing skipped, the newest come first, and devices share read markers | 10 more | `appsEndWithTheHistory`, `appsAreShownNothingTwice`, `theNewestComeFirst`, `devicesAgreeOnWhatIsUnread` |
| A replaced key reads, writes and invites no more, and roles and history stay | Three thieves there | `aReplacedKeyEndsAtItsCommit`, `aReplacedKeyIsRefused`, `aNewKeyKeepsRolesAndHistory` |
| A standby keeps every living circle, and an emptied one is erased on both sides | 14 groups in `standbys` | `standbysCatchUpAndTakeOver`, `standbysKeepEveryLivingCircle`, `emptiedCirclesAreErased` |
| Nobody holds others up, and a rolling restart fails no join | `stories`, `faults` | `greedHoldsUpNobody`, `usersGetAroundALyingHome`, `usersGetInOnceStrangersLeave`, `aRollingRestartFailsNoJoin` |

**Not covered:** the brief's scale, wrong clocks, false warrants, disks that go back unnoticed, a lying source of a handoff, parcels, `server retire`, members' quotas and blocks, the timing channel and the page.
Thieves use only the TypeScript client, and none is an owner. Unread counts are judged only at a run's end. Nobody is purged or kicked across a loss.

## What it found

| Bug | What | Now |
|---|---|---|
| [K630](../bugs/K630-a-light-reader-keeps-lost-messages.md) | A light reader that had crashed kept lost messages | Closed |
| [K631](../bugs/K631-a-shared-outbox-calls-saved-items-lost.md) | Rust's shared outbox called saved items lost | Closed |
| [K632](../bugs/K632-markers-after-a-homes-restore.md) | Devices disagreed after their home's restore | Closed |
| [K633](../bugs/K633-a-rolled-back-standby-stays-behind.md) | A standby on old copies never caught up | Closed |
| [K634](../bugs/K634-a-loss-in-mid-read-looks-like-a-fork.md) | TypeScript accused an honest server | Closed |
| [K635](../bugs/K635-an-interrupted-rescue-waits.md) | An interrupted rescue is slow to repeat | Open, time only |
| [K636](../bugs/K636-a-resume-accuses-an-honest-rescuer.md) | TypeScript accused an honest server in another way | Closed |

## The last runs

`checks/all --seed 7` at `1e763fee` took 496 s, with release programs on 32 busy cores. **12 of its 14 runs passed.** None showed a lost commit, a gap, a leak, a fork or a false accusation.

| Run | Faults, and cuts among them | Handoffs or losses | Rules | Cases | Result |
|---|---|---|---|---|---|
| `cut-off.test.ts`, which the command has since left to CI | 1 | | 1 | 6 | Passed: 2.9 s at most |
| `faults` | 16 | 12 | 56 | 277,872 | Passed |
| `faults --cuts --fronts` | 36, 9 | 4 | 56 | 225,381 | Passed |
| `stories` | 28 | | 13 | 2,932 | **Failed** one case: a TypeScript join whose home said only `Busy` ran out of time |
| `siege` | 29 | 16 | 30 | 33,581 | Passed |
| `switch` | 11 | 11 | 39 | 26,564 | Passed |
| `copies --fronts` | 39 | 6 | 39 | 32,519 | Every rule held. **No pass,** since the record had no place to plant one rule's fault. |
| `aftermaths` | 31 | 69 | 38 | 59,321 | Passed |
| `losses --cuts --fronts` | 15, 9 | 6 | 7 | 4,523 | Passed |
| `rescues --cuts` | 13, 9 | 4 | 7 | 6,598 | Passed |
| `standbys` | 3 | 20 | 4 | 1,021 | Passed |
| `apps --cuts --fronts` | 179, 12 | 3 | 13 | 40,515 | Passed |
| `restored-apps --cuts` | 335, 28 | 9 | 14 | 88,930 | Passed |
| `rescued-apps --cuts --fronts` | 383, 29 | 8 | 14 | 97,103 | Passed |

In the last three, most faults are kills and pauses of apps. Their outboxes landed 6,387 items, each once and in order, and 88 keys were replaced.
`aftermaths` has only a few readers at each home, and its 12 removals fell at chance moments.

The story `stalls`, which has that join, and `copies --fronts` were then run once each on a quieter machine, with the same seed, and both passed. `stalls` is known to fail under overload (K70). That is the likely cause, and was not traced.

## The runs before, as they came

| Product | Run, and its seed | Result |
|---|---|---|
| `aa2afcf0` | `apps --cuts --fronts` 1; `faults --cuts --fronts`, `losses --cuts` and `rescues --cuts --fronts` 2 | Passed |
| | `restored-apps` 1; `rescued-apps --cuts` 1 | K533: 96 and 56 of some 1,300 items were out of order. K630 in the second. |
| `769cd8a3` with K470's mend | `restored-apps --cuts` 2 and 3 | K630 and K632 |
| | `rescued-apps --cuts --fronts` 2 | K631 |
| | `standbys` | K633, on which the story broke off. It passed once the owner named that standby again. |
| `a906acf3` | `standbys` | Passed with no such help |
| `b293d32b` | `restored-apps --cuts` 4; `siege`, `switch` and `copies --fronts` 5 | Passed |
| | `rescued-apps --cuts --fronts` 2 | K634 |
| | `stories` 5 | K393: 5,051 ms |
| `1aa70853` | `rescued-apps --cuts --fronts` 2 | K635. The checker wrongly wanted a front to serve meanwhile, with no replica. |
| `bd8a934f` | `checks/all` 6 | 11 of 12 runs passed. K393 again, after its mend: 5,168 ms. |
| `26ed861e` | `checks/all` 7 | 11 of 13 passed. K636, and K393: 6,764 ms. Four more runs of that product were begun by mistake, and stopped at once. |

**K470's lie** was told once on real processes, by a source of `aa2afcf0`, which erases a circle that its absent standby has not seen emptied.
A standby of that build dropped the circle. The mended one refused, and its rescue had the circle, with and without 11 MB of backlog. That is not in `checks/`, since it needs the old build.

## Disks, names and alerts

`scripts/check-deployments test_full_under_load test_no_names test_prometheus` repeats these. They found no bug.

| Tried | Held |
|---|---|
| Six writers fill an ext4 volume, or a btrfs quota, while replicas are killed. Then all three are killed, and one is wiped. | No receipt was lost. A ban worked, a purge brought room within a minute, and the full server handed the group away. |
| Another program takes every byte, through a restart of all three | Writes went on with no further restart once it had gone. |
| Both name servers are silent | Writes and a handoff went on. A replica that restarted said why it waited, and served once they were back. |
| A record changes while the first name server is silent | The others found the replica. |
| A real Prometheus, with minutes of waiting cut to seconds | Nine of the 18 alerts fired for their faults, and none of the 16 that a short run can judge fired for healthy servers. |

`GroupFull` failed to fire twice, while the test stopped its flood at the first refusal. It fires for a flood that goes on.
The other nine alerts were never made to fire, and no user's quota was tried.
