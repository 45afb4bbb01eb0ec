# Loosened checks, and runs that were never traced

The developer of the checks, a model, went through what [the journal](changed-tests.md) admitted at 0.5.0. Nobody else has read these changes yet.

| | Admitted | End |
|---|---|---|
| 1 | `stalls` and a join whose home said `Busy` ran out of time (K70) | **Not brought back.** The story passed, as did 52 such joins, four runs at once, on a busy machine. They took 14.7 to 17.3 s with a limit of 12 s for each request, so the home holds more than one of a join's. Open. |
| 2 | `copies --fronts` had no place to plant a fault | **Mended.** The load begins with a replaced topic. |
| 3 | `exactlyTheLostIsListed` took only certain entries | **Restored.** It takes all, unless a later loss was heard of since the snapshot. That is the cause that had been inferred. Seed 1 passed with 10 losses and with 22. The old failure was not seen again. |
| 4 | What the check does not cover | **In part.** It has partitions, default quotas, a kick before a loss, and a rule of secrecy in `losses`. The rest is open. |
| 5 | Two of 0.4.0's tests fail untraced | Not reached |
| 6 | 13 older cases do not pass unchanged | Not reached |
| 7 | Changes with no second reader | **Those of `checks/` are read.** A front's 30 s are as strict. Repeats hid any failure, and now stop at a lie, a panic or wrong usage. The four cases were not read. |
| 8 | `hiddenLooksAbsent`, `circlesLeaveNoTrace` | **Restored,** with three planted faults. `WrongTurn` needs a live offer. A `Home` must be news, and must come when it is due. When a card replaces a hint is still not asked. |
| 9 | The judge's four excuses (K442, K470) | **Narrowed,** each with planted faults in the lab's `excuses.rs`. An empty circle's expiry must wait 300 s, but the judge does not ask for a standby. |
| 10 | A run that lacked sockets is void; waits in an outage | **A gap now fails it.** The waits are still left out of the figures. |
| 11 | Mends with no test (K634, K400, K324) | **Added:** `losses_in_calls.rs`, `unseenSurvivorsLandOnce`, and the page's "may have". None was seen to fail on the product, and K634's passes without a part of its mend. |
| 12 | Half as many false runs are judged (K525) | **Twice as many are tried.** Fuzzing and the relay's skip are as they were. |
| 13 | Harnesses lack default quotas | **Restored.** The server's tests have them, but for those that call `lift_quotas`: about 25 of 1,000. So has `checks/`, except in `faults`, `copies`, `standbys` and `greed`. No bug showed. |
| 14 | K119's test tries one quota | Its owner has widened it to three. |
| 15 | K55's kinder model | Not reached |
| 16 | Two tests of `net` cover only HTTP/2 | **Both have a twin** for the thin framing. Unread short snapshots still have no bound. |
| 17 | Dropped stories | Not reached. `keptOrder` and `twoReleases` had [broken](../bugs/K1080-three-stories-had-lost-their-plot.md), and are mended. |
| 18 | Loosened bounds | `read_to` **refuses a purge** among notices. The bounds follow the product, and stand. |
| 19 | The full house's slow handoff, and `avalanche` | Not staged: they need many machines. |
| 20 | Scenarios not run (K72) | Not reached |
| 21 | A start at a load of 700; `strangers` hung | That load was not staged. `strangers` did not hang in 26 rounds. Its late admission is [traced and fixed](../bugs/K393-late-admission-after-strangers-leave.md). |
| 22 | K18, K44, K56 | Not reached |
| 23 | K71 | **Two blind spots of the simulation are closed.** Fragments, trunk frames, replies in pieces, `SKIPPED` and the timing channel stand. |
| 24 | Never followed from the manual | Not reached |

## Loosened since 0.5.0

| Test | Now |
|---|---|
| `one_users_link_to_a_rival…` | The home handles every call. Only the rival gets no answer. |
| `a_source_whose_time_passes…` | Both leaps, each with its exact outcome. That of 5 h ends with `SourceUnconfirmed`. |
| `after_an_outage_one_slow_clock…` | It demands the early refusal, and that a message is taken meanwhile. Its two siblings are unchanged. |
| Exit 6 or 7 | A new test demands 6 for a quota and a block, where clients reach one replica. |
| `one_backup_restored_twice…` | A new test has one device. |
| `a_damaged_partial_or_foreign…` | A missing sealed pack is restored too. |

**A lead.** If a server has one public address, a blocked write always exits 7, not 6. The server counts one more request for it. That says less than it could, and nothing false. It was not traced.
