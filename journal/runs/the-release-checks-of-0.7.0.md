# The release checks of 0.7.0

A model that wrote no product code ran these on release builds of `e3b16cd2`, on one machine with 32 cores. **The release does not pass them all.**
[The outside check](the-check-of-0.7.0.md) has its own entry.

| Check | Outcome |
|---|---|
| 10,000 new seeds | **5 fail.** Three show two bugs, and two a gap in the simulation. |
| 650 seeds with a focus | **1 fails** |
| 305 cases | 245 exit 0, and 34 more as adapted copies. **26 do not.** |
| 19 scenarios for one machine | 11 hold every gate in a valid run. **7 do not, and 1 was not run.** |
| Upgrades from six releases, and the guide's bots of 0.6.0 | Pass |
| The demo, from a clean clone and from `cargo install --git` | Passes |

## Seeds

The plain ones were 9,000,000 to 9,009,999, at about a second of processor time each. Each of the 13 focuses had 50, from 9,100,000 on.

| Seed | Rule | Cause |
|---|---|---|
| 9009499 | `OneHistory` | [K2354](../bugs/K2354-a-replay-keeps-a-false-copy-past-a-restart.md): honest replicas differ, and one stops. |
| 9006715, 9009800 | `Live` | [K2353](../bugs/K2353-a-damaged-replica-asks-too-few.md) |
| 9001027, 9006014 | `Live` | The simulation's gap, not mended. A liar signs a rival branch, its real server hears of that in the answer to its own `Compare`, and rightly stops. Only incoming calls are kept from it. |
| 9100551, `Partitions` | `Honest` | [K2355](../bugs/K2355-a-home-is-blamed-just-after-a-settlement.md) |

About 3,300 seeds on earlier commits had four failures, all under `Standbys`. They were K2201, since fixed, [K2351](../bugs/K2351-a-lost-source-cannot-become-the-standby.md), and twice an owner who would not risk a fork where the manual says to. That owner was changed, so the focus may now miss a bug like K2201.

## Cases

They ran twelve at a time beside CI, at a load of 50 to 190. Those that need quiet ran later, on cores of their own, but beside a scenario.
All 33 controls pass: those of `ledger6`, `studio`, `field6`, `limits/03`, `rescue/12` and `growth/02`, `04`, `08` and `09`.

| Does not exit 0 | Why |
|---|---|
| `rescue/12` | A frozen standby delays each join by a second again (K2181). It passed on `53cb05f9`.  |
| `league/8` | It cannot set up: [K2352](../bugs/K2352-node-calls-fail-as-a-connection-is-renewed.md). |
| `older/21` | Others waited 2.08 s of an allowed 2, and none of the slow site's 533 opens ended well. An earlier build did the same. **Not traced,** and 0.6.0 was not run beside it. |
| `rescue/21` | The rescue takes 19 s, and the case allows under 12. In 0.6.0 it took 14. |
| `field6/01`, `limits/17`, `limits/18` | Stated limits: clocks that stand still, and what `Full` and a handoff's duration show |
| `field6/02`, `growth/07` | They roll an upgrade from an earlier wire version, which takes a stop. |
| `season/11` | Its set-up needs a home to hear of a new owner within 2 s. That failed in 13 runs of 48, and in 8 of 24 on 0.6.0. With 35 s, 16 of 16 pass. |
| `load/1` | Its lab was void beside CI. It passed on quieter cores. |
| `operator/03` | It tests the changelog of 0.3.0, and lacks the step `upgrade`. |
| `record/4a`, `4b`, `5`, and `stress/02`, `04`, `08` to `11`, `13`, `15`, `16` | They cannot set up, and were not ported from wire 3. |
| `growth/05`, `06` | Both fail, in void runs beside a scenario's final check, so they settle nothing of K55 and K523. 297 joins a second got in after the direct rush, and small groups' p99 was 22 s. |

Some that exit 0 show little. `older/02` called itself void. `stress/01b`, `03`, `05` to `07`, `12` and `17` send wire 3, which is refused. `older/51` failed in every run on an earlier commit and on 0.6.0 (K526), and passed here.

These 36 were adapted, and every copy passes. Of their originals only `studio/02` and `rescue/08` do. A second reader, a model, read all but the copies of `devices/07` and `rescue/20`, and asked for a stricter `returns/1`, which it now is.

| Copy | Change |
|---|---|
| `clients/13` to `17`, `returns/2` | The owner's keys come from her keyring. |
| `guards/02`, `06`, `08`, `older/31` | Wire 6 |
| `clients/22`, `log/6`, `returns/3` | A quota is raised. The cut of `log/6` lasts until the abort. |
| `log/3`, `operator/02`, `10`, `older/54`, `returns/1` | The operator confirms new, lost or copied disks. |
| `ledger/03`, `devices/07`, `season/01`, `ledger6/05` | Lost kicks are dismissed, a change of home takes the phrase, and a first join may be refused. |
| `studio/02`, `volumes/2` | `lockdown`; the read error begins before the purge |
| **The rule changed:** `ledger6/01`, `04`, `06`, `rescue/04`, `08`, `09`, `restore/01` | They take `--risk-fork`. |
| **The rule changed:** `growth/02`, `04`, `rescue/20` | A witness is named, so they say nothing of the default. `growth/02` also signs its rescue ahead. |
| **The rule changed:** `field/14`, `season/04` | HTTP/2, and the repeat comes before the unban. Their old stories are not played. |

The first copy of `returns/1` passed with nothing to check, since it counted positions from a jump down to 16. Reading its output found K2220. The other cases were not searched for that.

## Scenarios

Each ran once, unchanged, but a time limit ended a first run of `opening-night-small` before its verdict. The first five ran side by side on 3 to 10 cores each, while CI still ran, and so did the next two, alone on 24. **Bold** is no pass.

| Scenario | Run | Violated gates | Missed budgets (p99 in ms) |
|---|---|---|---|
| `smoke`, `twins`, `slow-phones` | Valid | | |
| `faults` | Valid | | Calm join 702, recovery 38 s |
| `long-haul`, over packets | Valid | | Calm join 893, commit 1,015, tail lag 410, handoff 19 s |
| `stampede-chat` | **Void** | | Most |
| `channels` | Valid | | |
| `standby` | Valid | | Handoff 12 s |
| `big-roster` | Valid | | |
| `crowded-home` | Valid | | Calm join 317 |
| `firehose`, 32 cores | Valid | | Calm join 306, commit 129, tail lag 2,771 |
| `ceiling-half` | Valid | **`everyone_in`, 6,175** | Calm join 26,536, commit 803 |
| `stampede` | **Void** | **`everyone_in` and `paging`, 5,195** | Most |
| `stampede-direct` | **Void** | **The same two, 15,746** | Most |
| `full-house-small` | **Void** | **The same two, 485** | Switch 5,882, reconnect 37,671, and four more |
| `blackout-small`, 32 cores | **Void** | **The same two, 871** | Most |
| `ceiling`, 32 cores | **Void** | **`everyone_in`, 70,691** | Calm join, commit |
| `opening-night-small`, 32 cores | Valid | | Recovery 20 s, pause in writes 4,351. The switch took 607 of 1,000. |
| `deep-history` | **Not run** | | |

The others had 24 cores, and cases or the outside check ran on the rest. The violations that were kept as examples are late or missing answers. No gate of safety broke.
The void runs' generators fell 1 to 31 s behind, and `blackout-small` also lacked sockets. [At 0.5.0](one-machine-at-0.5.0.md#other-scenarios) five of the six void ones were so too, but on 32 cores the stampedes broke no gate. No earlier build ran beside these, so they neither show a regression nor rule one out.

## Earlier releases

- `checks/upgrades.py` upgraded a running federation from `c44e03b`, `65ece1e`, `2f16cb8`, `065a8f4b`, `4bba2ad5` and `ed94e758`. It covers data, profiles, links and both libraries' saved state. For 0.5.0 it first failed by its own mistake, which is mended.
- The tests of `fixtures/` passed in CI. They add killed servers, replaced keys, standbys, and backups of 0.5.0 and 0.6.0.
- Neither opens what an earlier page kept in a browser. One of the page's tests has an earlier key.
- Both bots of 0.6.0's guide ran unchanged, each killed in mid-match. The TypeScript one also finished a match that it had begun under 0.6.0, from its saved state.

## Not run

- `deep-history`, for want of time and disk, and all of `scenarios/extra`.
- `scripts/test` in the clean clone. CI ran it on this commit, and two tests were red: one in `lost_foundings`, and TypeScript's "no file of vectors is left out".
- The further stories that some cases name.
