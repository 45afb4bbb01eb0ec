# The older cases, at 0.6.0

Fifteen of the testers' cases could not set up, or followed an outdated procedure. A second reader, a model, adapted fourteen, and ran each on a release build of 0.6.0 from before its last fixes, on a shared machine.
Each passed once with its trigger and once as a control. `older/31` and `54` have no control, and ran twice. No verdict's condition was changed.

| Case | What stood in the way | Change | Seen |
|---|---|---|---|
| `clients/16` | Passing ownership takes the phrase | The owner's keys come from it | The writes keep their order |
| `clients/22` | A member's quota | It is raised | Memory does not grow with the export |
| `field/14` | nginx with no HTTP/2, which the manual now demands | HTTP/2. The control has one tab. | Six tabs send. **This is the former control:** with no HTTP/2 the case still does not get through. |
| `leads/09` | It picks the group's log by a gain of two entries, which another log can match | Twenty more messages before the pick | The group is whole |
| `ledger/03` | The owner's next write repeats her lost kicks | She dismisses them | Both clients get all four messages |
| `log/3`, `operator/02`, `older/54` | Empty disks wait | `server begin` | No backup is served unheld. A reinstalled home holds nobody up. |
| `log/6` | A quota, and a cut about as long as the abort takes | The quota is raised. The cut lasts until the abort. | 54 checkpoints fail, and no text stays |
| `older/31` | Wire 3 | Wire 5, and two absent fields | Tails pass through nginx |
| `operator/10` | Two empty disks wait | `confirm-loss` | The group is not served |
| `returns/1` | Copied disks wait, and a successor tells its former server | `confirm-copies`, with the successor off meanwhile | The member is fooled and rewinds, and gets every true position |
| `returns/3` | A quota of circles | It is raised | A write is saved 41 s after the release, of 180 allowed |
| `volumes/2` | The text was erased before the read error began | The error begins before the purge, and lasts up to 40 s | Each replica logs warnings. All 140 messages stay. |

`operator/03` was not run: it needs the program of 0.2.0.

## Not ported

The eight cases of `record/`, and `stress/02`, `04`, `08` to `11`, `13`, `15` and `16`, speak wire 3 with codecs of their own. They show nothing of 0.6.0.

## Two tests of 0.4.0's command line

These [failed untraced](seeds-upgrades-and-cases-of-0.5.0.md) against 0.5.0. Each is still in the suite, and differs from 0.4.0's by one line. They were traced by reading, and the old ones were not run.

| Test | The line | So it failed because |
|---|---|---|
| `a_profile_that_cannot_be_written…` | `eb8f3427` begins the emptied home | Its set-up expects an empty disk to serve. The first start had spent `server.new`. |
| `a_command_of_several_writes…` | `a46ed092` expects "no member, ban or invite" for "no such" | An error's words changed. Its exit code did not. |

## All the cases

All 267 scripts were played on a release build of `4ccfcb9c`, on a busy machine, and 224 passed. Four of the rest showed K1201 and K1202. `older/02`, which needs a quiet machine, failed and was not played again. `load/1` lacked the lab's program, and `record/` a Python module.

The 129 that failed on 0.5.0 were played again on a debug build of `ae8cddd2`, and 124 passed. The 18 on plain use also passed with no trigger.

| Case | Why it does not pass |
|---|---|
| `limits/03` | K6 |
| `limits/18` | K65 |
| `rescue/12` | K733 |
| `rescue/21` | The rescue succeeds after 14 s, and the case allows under 12. It passed before a rescue waited for the lease (K723). |
| `ledger/03` | It cannot set up. Its adapted copy passed on earlier builds. |

`limits/17` passed that time by chance: K119 is open.
