# Are the changed tests of 0.7.0 as strict?

The reader is a model that wrote none of the changes. It read each diff against `ed94e758`, and ran none of these tests.
[The run on real processes](features-mixed-with-faults.md) checks some of the doubts. The verdicts are on the tests as they stood at `0d3cf5e7`.

## Weaker

| Test | What is no longer checked | What would mend it |
|---|---|---|
| `starts::a_witness_that_speaks_another_version_stops_no_group` | It has lost its standby, so no test has a standby of another release. [K1770](features-mixed-with-faults.md#finds) lies in that gap. | A test of each order of upgrades |
| `strays::a_newcomer_hears_of_a_rescue_from_a_distant_standby…` | The default client. Its author says so. The rule that no standby slows a join forces it. | An expected failure with the default client |
| `stolen_devices::a_move_that_nobody_was_told_of_hides_no_group` (K1113) | The expected failure is deleted, but its story can still be played with `--anyway`. | The same test with that flag |
| `stolen_devices::a_device_that_has_cleared_its_home_hides_no_group` (K1420), and its TypeScript twin | That the phone is shut out. Exit 8 is honest, but less than 0.6.0 did, and the test does not go on to `--all-listed`. | Show how the user then shuts it out |
| log `refills::lose_one_during_a_refill`, `histories::a_name_is_agreed…`, `rollbacks::volumes_that_return…` | The second fault now waits for a vote. Before it, a loss that 0.6.0 survived needs `--lost`. One new test has that state, but with no refill under way. | Keep the old timing as a second case |
| The simulation's rescues | After two refusals the owner takes the risk, so a fenced rescue that never works would pass. | With a living witness, forbid the risk |
| The simulation's `restores.rs` | A message whose retraction fails is no longer owed: up to one in ten. | Put it back after a sure refusal |

## They follow a rule that was meant to change

| Tests | The rule | Remark |
|---|---|---|
| `saved/{repeats,lost_endings,losses,losses_in_calls,writers}.rs`, `lost_stays`, `released`, `record`, the CLI's `losses` and `restored_twice`, and their TypeScript twins | Only purges and retractions are repeated unasked | They add that a held write leaves nothing. A lost kick whose target repeats the join first now needs a second repeat; TypeScript tests that. |
| `told_losses`, in both clients and the page | Every loss is told | Stricter: once only, and to no later newcomer |
| `stored_losses` (two deleted), `failed_rescues`, K926 | A failed rescue never fires | The replacements demand the opposite outcome, as they should. One write is gone, since the group now waits. |
| `settlements`, `dead_links`, `leases`, `standbys`, `released`, `stranded.test.ts`, the simulation's partitions | A fork takes somebody's word | Only their set-up changed. The CLI's tests also show the refusal without it. |
| `client/keys.rs`, the CLI's `keys` and `stolen_devices`, `recovery.test.ts`, the page's `keys` | Keys are pulled, and a move takes the phrase | The deleted tests were of a deleted mechanism. Five expected failures now pass. |
| `failover::a_slow_disk…`, `disks`, `growing`, `operating` | A slow leader yields, and a silent replica is voted out | `operating`, and the last step of `growing` (the lone disk as replica 1 is no longer refused), were not in their author's list. |
| `crowded_joins`, `seats.rs` | A committed join is never called unavailable | A join can now end as `PartlyDone`, while the manual still says of overload "Nothing is half done". |
| `disputes`, in Rust | A circle names its tenure | Three of four mixes of lost and kept commits went with the rule of dates. |
| `mandates`, `stated_limits`, `checks/src/rules-sessions.ts` | The owner is asked about a missing circle. No seal comes from below a floor. | The last is stricter. |

## As strict, or stricter

- `rollbacks::three_clocks…`: a witness's word now purges nothing.
- The purges of `0..1` that became `1..2`, `shared_pages` (the same 18 reads, but for the purger's), `caused_commits`, `follower_commits`, `chaos.rs`, `Cluster::running` and `settle::servers`.
- The twin no longer compares one answer, which only an insider now gets.
- The judge: every loosening is for channels alone. For those it does not check that a snapshot has each one that was asked for.
- `dupe.rs`: the new way to pass needs checked evidence with the very signature.
- K320's and K87's replacements run whole servers, and K53's asserts that the disk was read. K320's and K53's were not seen to fail on the old code.

## Adapted case scripts

| Script | Verdict |
|---|---|
| `growth/02`, `growth/04` | They add a named witness, and `02` a signed rescue and the operator's command, as was asked. They say nothing of a server with no witness. |
| `ledger6/05` | As strict. The first join may be refused, but the story then goes on to the same check. |
| `studio/02` | Stricter: a warning no longer passes. |

## "No design closes these"

| Limit | Verdict |
|---|---|
| Two clocks that stay ahead end invites | **Refuted.** A leap of over 7 days already ends no invite: its users are told "unavailable" until the operator's word. The same rule for a shorter leap would close this, at the price of that word after each long outage with no witness. A refusal while the clocks are wrong cannot be avoided, but two of the three tests fail after they are right again. |
| A moderator's thief can purge the last week, and ban every plain member | **Refuted.** The test purges 3,072 messages "that no raider wrote". The server knows who wrote each, and since when they are a member. A daily budget for old members, like the one for old messages, would leave the clearing of a raid free. What no design closes is the harm to newcomers. The test bans nobody. |
| K1564 | **Holds only for a link that has been down since the join.** Its own file names a design for the rest: tell the home at each join. Its test cuts the link after the join, so it shows the part that is a price, and not the limit. |
| A restored server that is home and authority takes a replaced key (K1115) | **Holds only with no witness.** A server that names one already serves nothing until that has answered. It could leave its list of key changes there. |
| `Busy` shows how busy hidden circles are | **Holds for circles that fill the server.** The test shows less: one circle's flood gets the group-wide stream refused, which room kept for that stream would end. |
| K1565 | Holds. The thief's request is that of a user with no home. The half about a new id that was stolen with no home has no test. |
| A volume's snapshot keeps purged text | Holds, while one disk must be able to restore the server. |
| A handoff's duration, and `Full` | Hold. `Busy` and `Full` are bytes of answers, so the words "which holds for the bytes of answers" above them are wrong. |

## What came of it

The two refuted limits are open bugs again (`9f2b1dd6`), and K1113 has its expected failure back (`506101c6`). The reader has not seen the other mends made.
