# The tests that changed after 0.5.0

A model that wrote none of these changes read them, from 4bba2ad5 to 6f8d8745, and ran nothing.

## Looser, worst first

| Test | Change | No longer shows | Remedy |
|---|---|---|---|
| `rival_branches::one_users_link_to_a_rival…` | The honest home under test drops everyone's `Compare`, `Tell` and `Chain`. | That a home stays on the true branch while the rival and clients can make those calls | Let it handle them, and hide its answers from the rival. |
| `handoff_times::a_source_whose_time_passes_the_targets_limit…` | The leap is 540 s, from 5 h. | What its name says: that limit is 2 h. It meets the same guard, but passes only the 300 s wait for a release. | Run both leaps. |
| `leaps::after_an_outage_one_slow_clock…`, log `time::ordinary_outages…`, `rollbacks::three_clocks…` | They wait two minutes more. | That time is right, and an invite can be had, straight after an outage. K67's fix gave that up. | Assert the early refusal with one slow clock too, as `wrong_boots` does with none. |
| `costs::checkpoints::a_new_group_circle…` | The limit is 40 KiB, from 32. | The old bound. State is now stored twice, but the reported cost is 33,675 bytes. | 34 KiB |
| `stranded::an_owner_who_saw_the_release…` | "Loss 2" became "some loss". | That the owner's number exceeds the operator's, so that no position repeats | Compare them. |
| cli `quotas::a_members_quotas…`, `administration::a_blocked_groups…` | Exit 6 or 7 passes, if the message agrees. | Which is due. The strict test in `whole/refusals.rs` covers only blocks, in the library. | Demand 6 from one replica. |
| `losses::one_backup_restored_twice…` | A second device bans and purges. | One device's order of removals and messages across two losses: the test now supplies it. | Add the one-device story. |
| `backups_taken::a_damaged_partial_or_foreign…` | A missing file is only checked, not restored. | That a restore refused for a missing sealed pack writes nothing. `damaged_backups` shows the refusal. | Restore that case. |

Two tests that are newer than 0.5.0 were loosened too. `lost-stays.test.ts` demands that an outsider keeps a survivor only if a minute begins during the run. K900's test became a unit test, with no rescue or audit, when K920's fix removed its trigger.

`losses::two_copies_that_are_reopened_at_once…` is unchanged, but its numbers now differ only by chance (K721).

## Rightly changed

- A source keeps the last copy of a group that was deleted as it arrived. The old test demanded erasure.
- `two_clocks_that_start_days_ahead_end_an_invite` asserted K67, and `ranges_are_sorted_and_joined` asserted K906. Both have replacements.
- Three joins that a circle refuses no longer exit 0.
- A damaged backup opens, to be mended. A damaged long message costs a block, not its group.
- The page asks before it repeats a message, and returns a draft to its circle. A woken device lists nothing that is already repeated.
- Outbox vectors: `DeadlineTooFar` keeps the bytes, since signing anew doubled an item. The last 1,024 ids stay.

## As strict

- Other loss numbers are read from the chain. Tests that restore twice demand that they rise. The vectors probe both sides of the new bound.
- Other waits for a leap, and confirmations of time, are set-up. That in `is_taken_late` keeps five refusals from passing for the wrong reason.
- Elsewhere, servers that play liars are kept from hearing the true branch, or they would stop. `vouches.rs` cuts off the successor, so that only witnesses can tell.
- Exact counts of stored copies rose. `Keeper::rot` strikes every copy. Old data is staged without skeletons.
- Both clients' tests of the outbox vectors moved, whole. Every old case in `answers.json` keeps its verdict.
- The network's certificate test passes text, and the CLI has its own.
- Mocks, probes, judges and checks follow new fields and names. The simulation's rules only gained demands, and its slower writers are in the new `Partitions` alone.

## Since then

The limit of `a_new_group_circle…` is 34 KiB, and `an_owner_who_saw_the_release…` checks again that the number rose. The other six were [restored](loosened-checks-restored.md).

## Since the start rule

Three second readers, all models, read most of the later changes. They found these looser, and they stand.

| Test | What it no longer shows |
|---|---|
| `cli/upgrades.rs`, `released/servers.rs`, `wrong_boots` | They always confirm silence, which hides K1025 |
| `vouches.rs` | Its liar waits 5 s, which ages the vouches |
| `keptOrder`, `partitions.ts`, the simulation's `Partitions` | "Stopped" counts as true, the exact list of what was lost is not checked, and a failed settlement is repeated |
| K119's passing test | It allows 3 sightings in 16, where there were 0 in 4 |
| `judge/src/translate.rs` | An heir's grounds are exempt by their shape |
| `cli/keys.rs`, `victim()` | That a plain `key replace` fails there, and an account with no vault |

No second reader has read these: the client tests' `restore_apart`, the order of faults in `a_tail_goes_on_through_handoffs…`, the confirmed silence in `reachable/moves.rs`, `is_taken_late`, `a_second_copy_takes_the_place…`,
`damage_each_file`, `what_waits_when_a_key_is_replaced…`, and the tests that turn `asksBeforeRepeating` off.

## The second reading of those

A second reader, a model, read both lists against the history. The tests that it changed pass. None was tried on a planted fault.

| Test | Verdict |
|---|---|
| `a_tail_goes_on_through_handoffs…` | It was looser: the member lost one server at a time. **Restored:** both die at once, and the home returns only for the authority. |
| `cli/keys.rs` | **Restored.** Both tests run a plain `key replace` first, and demand exit 8 with its reason. One demands that the old key is out, and one that the new key writes. |
| `victim()` | **Replaced** by `an_account_with_no_vault_replaces_its_key…` |
| `vouches.rs` | Its 10 to 12 s are unchanged, and include the wait. **It now also demands** that the set-up ends before the vouches do. A write at the liar was tried too: it got a receipt, and the session then rightly reported a fork, which is another story. |
| `restore_apart` | As strict. The cut keeps the former server wrong, so the client must find out by itself. |
| `is_taken_late` | Stricter. Both changes remove other reasons for a refusal, and `unheard.rs` shows that it can come out true. |
| `a_second_copy_takes_the_place…` | Rightly changed by K1030: the honest, promised copy is kept. The four liars' results are unchanged. |
| `damage_each_file` | As strict. The manifest's copy must be mended byte for byte, and all else must be reported. |
| `reachable/moves.rs` | Newer than 0.5.0, and its demand is unchanged. Its only witness is dead on purpose. It does not show a move with no word from the operator. |
| `what_waits_when_a_key_is_replaced…` | As strict. A replacement now needs one server that answers, and the group under test is still paused. |
| `asksBeforeRepeating` off | As strict for what they showed, which is now an option. The default has seeds of its own in both writers' tests. **The simulation and the apps of `checks/` do not run it.** |
| `wrong_boots` | Not looser. It confirms silence only where it has killed the one witness. |

These are looser, and were not restored.

| Test | Why it stands, and the remedy |
|---|---|
| `cli/upgrades.rs`, `released/servers.rs` | The fixtures' servers get new ports, so their witnesses really are silent. K1025 needs a test of its own. |
| K119's passing test | The bound follows an open bug. The expected failure beside it demands none in 100. |
| `keptOrder` | A stop is now a right answer during a dispute, and the true history is demanded after the settlement. A server that stopped too long before that would pass. |
| `partitions.ts`, `Partitions` | Faults strike during a settlement, so a repeat is fair: the simulation allows one, and the check 120 s. Each message must end up there once. A kept one that is listed as lost would pass. |
| `judge/src/translate.rs` | Only entries with no text, of owners that the warrant names, are exempt. A needless one of that shape would pass. The judge should derive the grounds from its own record. |

## The tests of replaced keys

Another second reader, a model, read these.

| Test | Verdict |
|---|---|
| cli `a_new_device_with_no_home…` | Rightly changed. Exit 6 in place of 8 says that nothing was done, which is now so. |
| `a_group_that_is_listed_during_a_replacement…` | As strict. The vault now closes inside `replacement`, so the race moved there, and the test demands that the first reading missed the group. |
| `recovery.test.ts`, "no home" | Stricter. It demands the refusal, and then the same doubt. |
| "over its rate" | As strict for the announcement. A user whose only group is over its rate now gets an error from `replacement`, which no test shows. |
| The test that restores ember runs last | Its demands are unchanged. The order hides a cost of K1118's fix: at a restored home, an app that does not set `isFirstHome` gets a doubt for new users. |
| `docs/keys.md`, "while no home can supply the new one" | It says less than "while your home is silent", and no less than 0.5.0 did. What it gives up is K1115 and K432's unnamed home, where some window is unavoidable. Both must stay known issues. "Calls that server" was false, and is "calls the group" again. |

That reader also changed `members_learn_new_addresses_by_whatever_they_do`, which nobody else has read. It killed the only witness as the server started, so the start rule rightly held the group. The member did have a working address.
It now takes the member's state first, as before, and kills the witness once the owner has been served.

## The clients' tests of losses and leaves

A second reader, a model, read these against the history.

| Test | Verdict |
|---|---|
| `a_join_that_finds_a_member_…` | Rightly changed: it had demanded K782. It is as strict, since `WrongTurn(1)` still shows that the join ended no turn. |
| `a_state_that_was_stored_without_losses…` | As strict. It cuts the new field off too, and still compares every byte. |
| `losses.test.ts`, the rescue | Rightly changed: its session is open, and nothing is lost. It no longer shows a rescue's range. |
| `verdicts.test.ts` | Only its stand-in changed. |
| `vectors/outbox.json` | Right. The server keeps `DeadlineTooFar`, or else answers `Unsettled`, so the first signing cannot land. |
| `saved/writers.rs` | It allows one more outcome, but only that exact error, and only for a text that the model no longer expects. |

That reader changed `empty_losses.rs` and `empty-losses.test.ts` for [K1300](../bugs/K1300-a-resumed-reader-misses-a-loss.md). Nobody else has read that change.

## The tests of standbys, kept copies and retirement

A second reader, a model, read each change against the history. None was tried on a planted fault.

| Test | Verdict |
|---|---|
| `what_shows_a_circles_end…` | Rightly changed by K470, and stricter at its end: the id must go as well as the name. |
| `a_standby_that_is_far_behind_a_purge…` | As strict. Only its set-up changed, so that it still reaches a second copy. |
| The judge's `spent_at` | **Looser.** It excuses any unsent purge in a spent circle, by any author, where only the authority's `Missing` needs that. Nobody can read such a circle, so it stands. |
| `no_refused_order_shows_whether…` | **Looser, as the product is.** The owner's named order was the probe that it ruled out. Its answer now shows whether a copy was kept, even for a hidden circle alone. That has no expected failure. |
| `retirement.rs`, both | As strict. Each still compares the whole answer. |
| `a_member_with_no_home_is_not_promised…` | Stricter: it demands a refusal where it took a warning. |
| `continuity.rs` | It follows K927's rule, and has a new case on each side of that. |
| K1203's wait | Right. The story images a disk, which promises nothing for a replica that is behind. It draws the same dice and checks the same. That the image has the copy is still not demanded. |

## The bounds on a rescue's time

A second reader, a model, read the three in `saved/standbys.rs` that gained `LEASE_END`: `a_rescue_takes_seconds…`, `a_standby_that_missed_a_handoff…` and `a_rescue_goes_on_when_its_owner_hangs_up`.
**Rightly changed.** In each the old server cannot stand down, so K723's wait is due. The 3 or 5 s beyond it are unchanged, so a second wait would fail them. They name the constant, so they would not notice if it grew.

## The tests of deposits and of liars

The tester of the handoff's fourth fixes, a model, read these against the history. None was tried on a planted fault.

| Test | Verdict |
|---|---|
| K168's expected failure, replaced by `carried_seals.rs` | Stricter: it compares sizes too. But it carries by hand, as the owner. A library's parcels are no longer counted. |
| `a_member_can_leave_a_full_server…` | Stricter: the crowd also floods leaves. |
| `disputes.rs`, 20 s for 600 | As strict. Disputes last only there now, and 600 s has a test of its own. |
| K66's 43 s for 131 | Stricter than both tests that it replaces. It allows 3 s more than the promise, for going around the home. |
| Spot checks known by `Check` | As strict. The tests that still match `Heads` send it themselves. |
| `an_idle_tail_stays_open…` | As strict. A quarter of 240 s is the minute that it had before. |
| `…without_a_message_that_a_home_has_relayed` | Stricter: the outcome is named, and a forked copy is tried too. |
| `…without_the_address_of_a_members_home` | Another story, and no stricter one. A copy with no address at all, which can be refused, is still taken and has lost its test. |
| `source/tests.rs`, 240 s for 300 | Rightly changed, with the stated limit. |
| K1204's two | The outbox's is as strict. The page's is stricter for the 15 s, and allows one probe after 18. |
