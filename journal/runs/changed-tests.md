# Are the changed tests as strict?

**Problem.** The router, the home's end, thin answers and the switch in one crossing changed many tests, and the lab's judging
too. A test that its author adapts can lose a case without anyone seeing it. So someone who wrote none of them compared each
with release `65ece1e`: by reading every change, and by putting the old workload back wherever one had gone.

## What had got weaker

| Test | Change | Now |
|---|---|---|
| `an_aborted_copy_and_its_key_are_erased` | "promised" took the place of "ready", but a copy can still be aborted when ready | Both. Refusals force the source to wait. It passes. |
| `a_replica_that_catches_up_across_an_activation_keeps_the_group` | Held at "promised" in place of "frozen" | Both. It passes. |
| `a_join_that_changes_its_way_is_signed_anew_only_for_a_refusal` | The authority's delay of 15 s was dropped | Its old name, `a_late_refusal…`, at 0, 1.5, 7 and 15 s. It passes. |

The client failed that last workload until it [kept its call to the home open](../decisions/client-routing.md#a-request-has-a-call-on-each-way).

## Looser by design

| Test | Was | Is |
|---|---|---|
| A home's calls in an outage | One at each replica, for ever | One at a time at each, at most one in 10 s |
| TypeScript's tries in a lasting outage | 12 in the first 20 s, then one in 5 s | 15, then one in 2.5 s |
| TypeScript's requests for one user's writes in an outage | 4 | 16, as in Rust |
| The longest `Busy` that is obeyed | 10 s | 5 s, which is the most that a server asks for |
| A home that says to wait holds a request of 20 s for | 14.5 s | 17.2 s |
| A user's calls to an authority with no quorum | None | Up to two, and only `Attest` |
| The simulation's lying source | Could alter any request of a copy | Leaves fragments alone, which carry those over 12 kB |
| Its refusals | Always final | Not those that it altered on the way to its successor |
| Text that a lying home fetched for one user and gave to another | A leak | Its own doing. How it got the text is still judged. |

Every event of the earlier simulation still happens in seeds 0 to 95. With four more lies to draw from, some old ones come less
often: `HideHandoff` in 2 runs where it was 8, and `FalseOverlap` in 1 where it was 5. `--focus` makes any of them common.

## The lab

No scenario, budget or count of connections changed. An unread stream fails the run as before, also when it is read after a restart,
and a violation outranks a void. Links with homes, seeded cards and the unstarved sample of tails do make figures better, and are
[meant to](../decisions/a-true-lab.md). `amplification` counts no `Attest`, as it counts no request for a chain.

A resume's clock starts when the client drops its tail or asks for another. But a client now keeps a silent tail until a small request
has ended, and the gate on deadlines does not charge that time. `reconnect_p99_ms` and the tails' lag still do, since they start from
the commit that was owed. Neither counts slow readers, so `slow-phones.toml` could have passed by waiting.

To find out, it ran once with a lab that starts the clock 1.6 s after the dropped tail's last byte. Every gate held, with 6,644
checks of deadlines. That clock was not kept, because it would charge a quiet tail for the time between its heartbeats.

## A second reading, after the work on speed

Every test, check, scenario and part of the lab that changed after `0a8178e` was read by someone who wrote none of them. So were the last three
changes to `checks/` before it. No scenario, gate or budget was edited.

| Change | Verdict |
|---|---|
| `switch` in `checks/` | **It had got weaker without being edited.** It told a release on a promise by the absence of a line that the source no longer logs, so every release would have counted as one. It now reads the new line, and fails if the program lacks a step that it reads. |
| The simulation's `come_back` makes its link with `invite` | Right. `Group::link` asks nobody, and the promise names `invite`. A failure of the invite fails the run. |
| The lying home's users get 21 s + 2 for a muted tail | Right. That is 4 s to the next check, 88% of 8 s to get around the home, and 10 s of grace. Only they wait, and only while muted. |
| TypeScript's outage holds 16 requests, not 4 | Looser, and accepted. The count is still exact, under four times the writes, and is Rust's. The authority may check one entry 16 times. |
| The router's stories lost the event `Upstream` | The product lost it. The outage's bounds are unchanged, and `anything` draws a silence in its place. |
| `a_late_refusal…` | Stricter: four delays, with the exact joins on each way |
| `an_aborted_copy…` reaches "ready" by 1,024 circles | As strict. It still fails if the phase is not seen. |
| `requests_go_unheld…` now expects a request to ride with an opening | It follows the design, and a new test bounds the rides to one opening. |
| TypeScript's false head below a floor, now after two handoffs | Stricter. The latest seal takes the same path. |
| The rig of `trunk_end`; `greed`'s name of a limit; the `await`s in TypeScript | No assertion changed. |
| The simulation's ambushes | Stricter: whole servers, upgrades and surges, each of which must happen |
| The lab's relay resets its connections between servers | It mirrors the product, and makes the count at a paused replica lower for that reason. It does so however its caller closed, so it would flatter an older build, and would not see the product go back. `a_server_leaves_no_open_connection_at_a_frozen_peer` does. |
| `switch` has larger volumes, and leaves 16 MiB of one | Stricter. The disk was not full before, and a rule now asks the server. |
| `demand.rs` and `growth.rs`: a backlog that hardly moves earns no connection | They follow the pools' new rule, and still pin exact sizes. |
| A gap's page may be held 15 s, where its first test had 30 | The product's patience fell, and the test gained an upper bound. |
| `2f21db2`, which counts joins when it sizes the lab's sample of tails | **Refused.** It followed a void `stampede.toml`, and moves more readers to low priority. Joins' deliveries are not timed, so the lag would rest on about 22,000 deliveries in place of 450,000. The manual labels the figures that were [taken with it](../decisions/fan-out.md#the-stampedes-beside-the-release). |

## The last mends

A third reader took the second reader's own changes, and the mends that followed the long run of seeds. These verdicts rest on reading. No mend was undone to see its test fail.

| Change | Verdict |
|---|---|
| `afb6db2` sends the seals again | Right. An honest target that has activated answers the new offer with `Yes`, also after it has handed the group on. Only the new test reaches the mock's answer to `Settled`. The rule that only `Yes` answers the seals has no test of its own. |
| `540ccbc`: `until_room` also waits for `is_full` to clear | Right. A server goes by its second roomiest replica, so a replica's own room promises nothing. The limit and every assertion stay. That limit, of 400 s, is now all that bounds the lag between the two. |
| `b2569bf` stops a snapshot's gap at 64 KiB, and reports an answer's first bytes | Right. The protocol already lets a page stop short, and the first slot is always taken. |
| Its four tests that now ask for a first screen | As strict. Each asserts a refusal or a count of bytes that needs the large answer. The other server tests that open with `whole` need no large one. |
| `8a72a62` keeps the head that vouches for a purge | Right. It is compared with the kept heads first, and its test fails unless the lie is named. |
| `cc18d9b`: grafts, false removals and strangers | Stricter. The old cases keep their outcomes. The flood's pause may last 7 s longer, to meet a refusal. |
| `e335486`, `ab2a607` | Right. The strangers still hold their connections, and the story is untried unless they keep someone out. |

## A home no longer reorders, and hints are asked

| Test | Was | Is |
|---|---|---|
| Fifty messages at once, through a home | The time of one, and in TypeScript one request | That for each. It asked for what let a home [reorder them](../bugs/K66-a-home-delays-and-reorders.md). Direct it is unchanged. |
| A home that says to wait, in the router's story and `routing.test.ts` | 16.5 to 18 s, and 17.2 | 12 to 14.5 s, and 13.0. A silent home's page has its probe at 9 s, not 10.25. |
| TypeScript's two writes that share a slow link | Through any home | Through the authority's own server, since no other is given two |
| Three of TypeScript's lists of requests for the chain | Without the hint's | With exactly [those](../bugs/K61-a-former-authority-gives-receipts.md) |

## An idle tail hears a status every 6 s

It was every 30 s, and a frozen replica [went unnoticed](../bugs/K56-outages-are-noticed-late.md) for as long.

| Test | Was | Is |
|---|---|---|
| The bytes a day of an idle tail's own frames | Under 20,000 | Under 100,000. With spot checks they are still under 5 MB. |
| Its statuses, in `slowness` and `privacy` | Exactly 3 and 2 | Exactly 11 and 6 |
| The harness's `drain` | Ends after a silence | A repeated `Idle` does not put that off |

The simulation's quick set has the seeds 0 to 95, where it had 0 to 31. With one change of timing none of those 32 struck at "released, waiting", which 6 of the 96 did. No promise was broken.

## A write during a loss of quorum

`one_write_in_two_seconds_without_a_quorum_reaches_the_authority_at_most_twice` held by the luck of its seed. Where the write begins with the split, the replicas stop serving some milliseconds
apart, and a home rightly tries the next one that still does. That made three sends for 14 of 39 seeds. It now leaves out one send to each other replica within the first 450 ms. The limit of two stays for all else.

## Every change since 0.3.0

A second reader, a model, who wrote none of these changes, read each removed or altered line of the tests, the checks, the simulation and the lab from `2f16cb8` to `8c8d8ba4`,
and compared the lists of tests' names. The generated `vectors/routes.json` and `answers.json` were not read. No scenario, gate or rule was edited, and no test is newly ignored. A verdict rests on reading unless it gives a result.

### Loosened, and restored

| Test | Change | Now |
|---|---|---|
| `the_room_that_is_left_does_not_tell_how_many_circles_are_hidden` | Its server got 8 MiB in place of 2, which makes the fix's noise four times as wide | With 2 MiB it still fails, so it is an expected failure again, and K119 is partly open. The case of 8 MiB has a name of its own. |
| The log's `assert_time` | It subtracted any disputed span for all its callers, so a time that followed a wrong clock would pass if it was called disputed | As it was. Only the test of two clocks ahead allows for the span, and pins both times. All pass. |

### Rightly changed, by a recorded cost of a fix

| Test | Verdict |
|---|---|
| Fifty writes through a home (K66) | The bound was 8 s, and they take 5.65. **Tightened** to 6.04 s, or 6.2 where the time must be learned first. TypeScript's count is exact. |
| An idle tail's bytes a day (K56) | The bound was 100,000, and they are 86,400. **Tightened** to 87,000. The counts of statuses are exact, and `drain` still returns every byte. |
| `an_unsigned_no_to_an_order…` (K68) | It had silenced the target. **It now runs both ways**, and with a target that answers it demands success. |
| `two_clocks_that_start_ahead_of_the_third_are_disputed` (K124) | It asked for the slow clock's time. `two_clocks_that_start_days_ahead_of_the_third_purge_nothing` is unchanged. |
| `serve_a_rival` (K60) | With the old set-up three tests end in `CopyFailed`, since the target refuses to begin a second branch. Their assertions are unchanged. |
| `the_switch_is_warm…` (K60) | Exactly one request for the chain is left out of the count. |
| `one_write_in_two_seconds…` | The old count was wrong for 14 seeds of 30, which made three sends. At most two sends are left out, both within 450 ms of the split, so its later cases are as they were. |
| `a_page_that_comes_slowly…` | Only requests for the chain are left out, and those fetch no page. |
| 30,000 calls on one connection (K14), on no list before | It is now between replicas. Another server has 1,024, which `another_servers_further_calls_wait…` pins, with as many cancellations. |
| `only_the_latest_cards_of_the_rosters_homes_are_kept` (K30), on no list before | The limit of 4,096 homes was the bug. An older card is still refused if it shares an address, and a new test pins what is kept if it does not. |
| `servers::start` (K6), and the fixtures' handoff after `confirm-time` (K4), which was on no list | The fixtures are old copies. Each of the two holds has a test of its own. |
| The growth of one replica to three (K59) | Its expected failure became a test of the refusal. The manual of 0.3.0 did not promise growth, and the program no longer advises it. |
| `find("ABAB")` in `names.rs` (K151) | That match was the bug. A new test demands its refusal, and pins where a prefix begins to count. |
| `a_disputed_circle_with_no_seal…` (K28); `vectors/starts.json` and the lab's watcher (K20) | They demanded the bug. The first is now five stories. The others still demand one exact start, which the watcher takes from its own record. |

### As strict, or stricter

| Test | Why |
|---|---|
| The narrowed expected failures of K20, K60, K62 and K80 | Each old story is now an ordinary test. |
| The expected failures that were turned round for K6, K55, K57, K68, K102, K115 to K117 and K122 to K127 | The workloads stand, and several have more cases or shorter limits. |
| `lost_links` | Seed 1 and five more |
| "a link that names a tenure which never was", in both libraries | A card's serial and signature differ by replica. Its server and addresses, the chain and the hints are still compared. |
| TypeScript's sizes of saved state | The peak is still exact with the statements, and the end without them. |
| `a_relay_that_holds_back_one_stream_is_left` | 31 s in place of 131. `spot_checks.rs` still has a home swallow a circle's messages. |
| The tests that demand evidence in place of a lie | They also check it, and its signers. |
| `no_request_of_an_order…` | The targets are given mandates. Without them it would pass whatever the source did. |
| `an_older_copy_does_not_sweep…` | It now demands the refusal too, and still reads all the history back. |
| `a_copy_that_outgrows_the_room…`, `an_owners_order_does_not_lead…`, the power cut in `promises.rs` | Set-up only |
| `unreachable_unregistered…`, `a_replica_that_is_behind…`, the store's `check_finds_damage…` | Other exact answers. The store must still open whole after each flipped byte. Damage passes over only empty files. |
| `a_snapshot_lists_a_whole_allowance…` | The old workload, and two more |
| `groups_that_had_most_of_the_memory…` | Its sum was wrong, since lapsed retries give room once. It allows under 80 circles then, and none after the other four restarts. |
| `a_reader_who_stops_reading…` | The same 60 timed rounds and limit. Before them one untimed message opens the home's subscription, which is not its subject. |
| The simulation | Three times the seeds, and 16 more that must show `OfferTwice`. `come_back` uses `link`, which the promise now names. |

## Homes, unlisted packs and balancers

A second reader, a model, who wrote none of these changes, judged them by reading.

| Test | Verdict |
|---|---|
| `a_members_home_is_changed_by_a_new_profile…` and `second-join.test.ts` (`c5418908`) | Rightly turned round, since the old rule let a stale device undo a change of home. Both pin the home before and after the new profile, and Rust's also demands `WrongHome`. The old case is given up: a join no longer mends the home that an unanswered one named. That is a [recorded cost](../bugs/K149-a-former-home-stays.md). |
| `a_home_keeps_an_address_that_its_config_does_not_have` (`c5418908`) | Rightly changed, by a recorded cost of K153. The list is still exact, with the user's address first. It now also demands that the card's former address goes. |
| `a_member_who_reaches_the_authority_only_through_homes…` (`c5418908`) | As strict. Its set-up only moved into `gated`. |
| `another_servers_data_or_sealed_directory_is_refused` (`3137fc9e`) | As strict. The same disks must meet one exact refusal, now `Unlisted`. No test names `Unstamped` any more, which the product can still return. |
| `scene_and_target`, in `balancers.rs` (`4eab6e03`) | As strict. The two old tests get the same single balancer, link and limits. The third is K59's expected failure, turned round with its workload and its 8 s. |
| `a_large_group_is_listed…` reads a roster before its kicks | As strict. That read is asserted too. The workload and the assertions stand, also that some roster falls among the kicks. |

## Promises that had come to say less

The same reader compared `docs/promises.md` with that of 0.3.0.

| Passage | Verdict |
|---|---|
| A former authority finds out that a circle was erased. An owner who carries a handoff counts circles by the thousand. | Both came with fixes. The promise is restored, and they are [K168](../bugs/K168-handoffs-show-hidden-circles.md). |
| A home can keep some browsers from going direct | Restored. It is [K170](../bugs/K170-a-home-holds-a-browser.md). |
| Heads are kept for the last 4,096 streams that were left | Restored. 0.3.0 kept 4,096 heads, and did not say so. It is part of [K64](../bugs/K64-held-heads-are-pushed-out.md). |
| A released copy waits until the source has heard | Restored. The case in which it never hears is K49. |
| A floor was no longer said to be proven | Restored. It is. |
| A former authority passes an entry on. A home cannot land one that was refused "for good". | Left. The protocol of 0.3.0 said both: an entry lands once in any tenure, and three refusals are not final. |
| The authority can remove someone from a circle | Left. It always could, and nothing said otherwise. |
| A member can write until the group has used its share of the disk | Left. It bounds a member more than "until the disk is full" did. |

## Seeds, liars and the check from outside

A second reader, a model, who wrote none of these changes, judged those made since `3a0ef071`.

| Test | Verdict |
|---|---|
| `refusalsAreTrue` (`765bee9a`) | The old rule was wrong, since the protocol ends an offer once its holder has been out of the group. The new one was **too loose, and is mended**. It overlooked a later offer whose answer was lost, and let a planted false refusal pass. It now takes the offer from the history. Of four made-up records it allows the true refusal, and names the three false ones. |
| `answer_strands` (`22e66785`) | The old liar was wrong to throw a group away. But the new one also keeps back a second key within one attempt, which a source must see through. **`a_source_ends_an_attempt_in_which_the_target_changes_its_key` now tells that lie**, and fails with the source's comparison taken out. The judge is unchanged. |
| `read_errors::a_trim_during…` | The old set-up could miss its moment. Stricter: 37 of its 48 runs are judged, the old three among them. It fails if a trim stores unread bytes, and if it drops the error. |
| `guards::a_tail_that_is_behind…` | The old set-up raced. As strict, with the same assertions and eight seeds. It fails with the check of `granted_size` taken out. |
| `retiring::a_home_that_was_down…` | The test was right, and the server was mended. Stricter: the same limit, and eight seeds. |
| The flood of `faults` | The old pause began too early. As strict, by reading: the same entries and limit, each flood is judged, and an untried rule is still no pass. |
| Its oversized entry | It could no longer be sent. As strict, by reading: the server must give the same verdict. |
| `cut-off.test.ts` | It was not wrong, and its limit and workload stand. It now runs alone, so it loses the chance load of the other files. K184 pins a case that breaks the bound. |
| `a_change_of_home_does_not_bring_back_a_name…` (`c318e775`) | Rightly turned round with the rule for `--as`. It still pins the name, by which it finds the row, and now the home too. |
| `dead_handshakes.rs` | Turned round, with its workload and its 2 s. |
| `a_purged_name_is_not_shown…`, `a_card_is_kept_although_the_authority_ends…` | As strict. Their steps moved into helpers. The second's member now cannot go direct, and its disks are quick after the crash. |

## The mended `refusalsAreTrue`

A model that did not write `222755d7` read it. **It stands. It is at least as strict wherever the record proves a refusal false, though it allows some that the old rule named.**

Where the old rule found an answered offer, the new one finds that or a later one, so its window is never longer. Where every offer went unanswered, the old rule looked back to none, which was wrong.
Both judged 3,906 made-up records: up to five offers (answered, unanswered or lost) and removals with a return, and then a refused `Accept`.

| The refusal | Records | Old rule | New rule |
|---|---|---|---|
| False | 2,422 | Names it | Names it |
| False | 140 | Allows it | Names it |
| True | 707 | Allows it | Allows it |
| True | 274 | Names it | Allows it |
| Either: nobody saw the live offer, which may have landed after the refusal | 287 | Allows it | Allows it |
| The same | 76 | Names it | Allows it |

The new rule needs each saved offer's request to be in the record. Without it the window can reach back to before the user's join, and a false refusal passed that the old rule named.
Both places that make offers for this rule use `User.submit`, which records failed requests too.

## Turns, cards in the stream and saved state

A model that wrote none of these changes read each against its history, and ran what it says it ran.

| Test | Reading |
|---|---|
| `retiring::a_card_is_taken_only…` | **Had got weaker, and is restored.** A card's signature is now checked at its commit, not at the trunk's opening. The forged card left the test with that, and none tried it at the new place. `cards::a_card_that_a_home_passes_on…` does. |
| `open_tails::late_grants…` (K58) | **Too loose, and is mended.** It passed with no reopening too, so it could have missed its case. It now needs exactly one. |
| `routes::the_tails_of_a_distant_home…` (K184) | Looser by design, as a limit. At 150 ms it allows 5.4 s, where 4.8 are needed. It lacked idle links, which broke the stated bound, and now has them. |
| `lost_foundings.rs` (K32) | Turned into a limit. It pins the count, the memory and a late repeat. |
| The two tests of K56 in `home_end` | As strict together with the network's new one, which takes over the false round trip. The bound fell from 5 s to 2 s. |
| `telling_homes::a_small_home_hears…` (K6) | Stricter in its assertion, but it has lost its liar with the message that it dropped. A source can still leave a card out of the stream from the start, which no reader checks, and the target then cannot tell that home. **No test tells that lie.** |
| `rival_branches::a_source_gains_nothing…` | As strict. A dropped `Tell` is never handled, so the home still does not hear from the target. |
| `latecomer`, and the test of K204 | As strict. The join still has to land in tenure 0, and the target now refuses cards for good, not for a minute. |
| `moves::a_home_is_told…`, `queues.rs`, `privacy/twin.rs`, `slow_phones.rs`, and the positions that a `Home` entry shifts | Set-up only. The same workloads and assertions. |
| `backups::a_held_group…`, `vouches::a_newcomer_whom…`, `missed_handoffs.rs` | As strict. Each keeps the successor's news from the source, which would now end the case before it begins. |
| The tests of `HasCommits` | Stricter as one of `Continues`, which also asks before and after a circle's erasure. The bound of 256 went with the list. |
| `a_first_home_reaches_a_group…` (K218) | The old workload still fails on real processes, but was wrong: its join never left, and another device's took its place. The new one holds a real join back, and is stricter. |
| `late_names.rs` | As strict. The front must let the question for the turn through, and holds all that can commit. `home change` must now succeed, where it could exit 7. |
| The two deleted tests of the remembered name, and `stays.test.ts` | Their mechanisms are gone. The test with a dead home still pins the name, by which it finds the row. |
| `a_running_tail_follows_a_change_of_home` (K217) | Stricter, but it had no other reader and no signal: see K310 and K311. |
| `unanswered.rs`, `refusals.rs`, `shown.rs`, `promises.rs` | As strict. Only the refusal, a signed turn or an upgrade's position differs, and K80's case has joined the passing ones. |
| `resuming::a_return_to_the_group…`, `operating::assert_held` | Stricter. |

## Starts, backups and losses

A model that wrote none of these changes compared each with its commit. It planted no faults.

| Test | Verdict |
|---|---|
| `three_backups_from_before_the_upgrade…` (`9edcaf42`) | **Weaker, and a loss by default. Mended** (K321), and the test is back. |
| `checkpoints_that_an_earlier_release_saved_beyond_its_logs…` | **It had no successor**, though the code kept the case. It has one again, on the upgrade's reader. |
| The other three of `histories`: a trial's disk, K1, K205 | As strict. Each case is in `legacy/choice/tests.rs` or `legacy/tests.rs`, and the last two also run on a release's real files. |
| K207, and the indexes that are left as they were | Stricter: all files are compared. |
| The trial of an upgrade | As strict, and now also before the upgrade. "Needs no word" is gone with K321. |
| `swept_history`, `wrong_directories` | As strict on what is kept: files are compared byte for byte. One replica with an unmarked sealed directory beside today's data was refilled, and is now refused. That costs a step, and no data. |
| K114 | Stricter: real processes, two and three empty disks, and a founding too. |
| `unmounted`, the one remaining disk, three wiped homes | As strict. Only the operator's word is added. |
| K185, and the simulation's early seals | Turned round with one more assertion. The second is the old test, with its 60 s. |
| Tests that played a peer of 0.3.0 (`8aa6a358`) | Rightly gone: each needs a server that does not tell its dates, and wire 4 talks to none. |
| K206 (`097aa2c8`) | Another promise, not the same one kept. Snapshots of two moments still may not open, and the manual says so. The backup's tests cut it short at every write. |
| K220 (`a1467b8a`) | Stricter: 25 s for 120. |
| `a_member_who_only_writes_keeps_a_bounded_state` (`501ac962`) | TypeScript's is as strict. Rust's had gained 1% of slack on the size, 562 bytes, in which a signed statement fits. **Cut to the 33 bytes** by which it differs, whose cause was not traced. |
| `a_purge_settles_a_run_of_any_length_at_once` | As strict: 2³⁹ steps would not end either. |
| The non-interference probes | Stricter. Runs with no loss keep their times. |

One row changed with K322, and needs a second reader: a provisional original beside two empty disks now waits for `confirm-loss`, where it held the groups.

## Warrants, hashed names, vouches and light tails

A second reader, a model, who wrote none of these changes, compared each with what it replaced. Verdicts are by reading, unless they say otherwise.

| Test | Verdict |
|---|---|
| `false_histories`: K63's four, turned round (`4b31098c`) | Three are as strict, and now name the lie. The fourth, the false floor, **passes only because its liar sends no warrant**. With the owner's signature, which it has, the reader is fooled as before. That is [K331](../bugs/K331-a-later-policy-warrants-a-floor.md), and an expected failure again. |
| Its three older lies | As strict. Two liars now get a warrant, so the checks across pages are still what catches them. The third pins the lie for each size of page. |
| `held_heads`, `many_circles` (K64) | Stricter: the evidence must check, and name the circle. |
| `a_false_removal_makes_a_member_refuse…` (`302a83ac`) | **Too loose, and mended.** It took any error, and the second was the server's own stop. Each answer must now be refused with evidence, from a server that is put back. |
| The limits of K62, K65 and K66 | Stricter. The handoffs must succeed, the author must be told, and the muting must end. |
| `governing` (K42), `true_words`, `memory` | As strict. The retraction must now succeed. The false circles keep their number and size. |
| `lost_handoffs`: one connection to a witness | The old rule no longer holds, by design. It is exact, so a second connection still fails it. |
| `trunks`, `telling_homes`: polls left out | As strict for all else, with the same bounds. `vouches.rs` bounds the polls' number and bytes. |
| `rival_branches` | As strict. The cut keeps honest code playing the liar, and the assertions are unchanged. |
| `failed_checks`: a second source | Stricter: both counts are exact. TypeScript's backoff is now checked only as a pure rule, by vectors. |
| `versions`, `ServeAfterRelease` | As strict. Only numbers changed, and the planted fault needs an answer with no staples. |
| `unheard`, `divergence`, `rollbacks` | As strict: the same stories, and each asserts the outcome that its panic named. |
| `leaps`, the log's `time` | Stricter, since less is believed. A restore with two fast clocks is no longer played, and three are the harder case. |
| TypeScript's `routing` | The times are still exact, but **the behaviour is worse**: a former authority that says only `Busy` holds a client for 13 s before any hint is asked, where one was asked at once. No answer is wrong. |
| TypeScript's `moves`, `detours` | Stricter: the addresses must have come, with no request of their own. |
| `slow_links`: a join that is sent again | As strict up to the second call, which is what its name claims. A handshake after that is no longer counted. |
| The lab's light tails (`3a283ce2`) | Stricter. Each of the five old cases has its like, and the dropped slot must be named. |
| A run that lacked sockets | **Looser than its reason.** A tail that stands still can be the lab's own doing, but `no_gaps` also covers a skipped commit, which cannot. Such a run exits with 4, never 0, and prints the violation. Left. |
| `each_route_admits_only_its_callers`, the replica seeds | Stricter: two more routes, and seeds that get past the version. |

The test of non-interference asked for no vouch. Each of its probes now wants staples, and it polls both homes. No byte differs.

Two stories of `checks/` were changed by that reader, and still need a second. `swallowedRenew` signs its return for its turn. `twoReleases` pauses first the source and then the home, so that the
honest code which plays the liar cannot poll that witness, hear of its own release and stand down. It had come to fail whenever a poll fell between those steps. Their rules are unchanged.

## The testers' own changes

Another model, which wrote none of these, compared each with what it replaced. Verdicts are by reading, unless they say otherwise.

| Test | Verdict |
|---|---|
| The parcels of a carried handoff (`f60961f9`) | **Looser than its reason, and mended.** Counting a repeated parcel once is right. But it also took any count above 2, where it had 3. The exact counts are back, and passed 9 runs of 9. |
| The twins' mask (`f60961f9`) | As strict. It adds only a name's salt, of 16 bytes, and sizes are still compared. |
| `checks/`: returns are signed for their turn (`35da301f`, `swallowedRenew`), and new fields are read (`560af63e`) | As strict. No rule changed. Two stories now name a home through a real client. |
| `twoReleases` | As strict: the same trials, and the two releases must still differ. A home that is awake during the true handoff is no longer played there. |
| The page's double click (`560af63e`) | As strict. The count is exact, and has one more request for an acceptance's turn. |
| `late_grants…`, the false removal, the privacy probes | Stricter: an exact count, evidence each time, and more requests compared. |
| The tails of a distant home | Stricter as a test: its four cases keep their bound. The new, idle ones get 5 s more, so the stated limit is weaker than it was. |
| The verdict's row `OEE` (K322) | As strict, and the safer outcome: it waits for the operator. A restore leaves no original, and is still held unasked. |
| `--latest` in each upgrade (K321) | As strict. No assertion changed, and a new test has the refusal without it. |

## A paused tail held the profile's lock

`a_tail_that_follows_a_change_of_home_skips_nothing_that_another_has_shown` hung a whole run of CI. It stops a `tail` just after `caught_up`, which is when that saves, and `home change` then waited for the lock.
`paused` now holds the lock until the process has stopped. The story and the assertions are the same. A second reader agrees, [below](#the-last-changes). A command that a user stops during a save still holds up the others, whatever their `--timeout`.

## The last changes

Another model, which wrote none of these, read them. It ran nothing.

| Change | Verdict |
|---|---|
| `hiddenLooksAbsent` passes over a `WrongTurn` (`0f929542`) | **Looser than its reason.** Someone who was never offered a place is judged as before. But the checker's fold keeps an offer that has died: by time, by a decline, with its maker's right, or because its holder left the group and came back. A `WrongTurn` for that one would show that the circle still exists, and pass. The product refuses such an `Accept` before it looks at the turn. Left. |
| `circlesLeaveNoTrace` allows a `Home` | Right, and a little looser, as it must be. It allows one after each entry that names the home, and one for a card after a hint, but never asks whether that was needed, or when. So it would miss a circle that decided either. The product goes only by group-wide entries and the home's own card. Neither this exception nor the last has a planted fault. |
| The checker's fold, the doctor of `wiresCarryNoSecrets`, the load | As strict, or stricter. Names and topics on a wire have rules of their own. The new part, `losses`, runs no rule of secrecy. |
| A tick's `began` ([K341](../bugs/K341-old-machines-stopped-their-successor.md)) | Right while clocks are, and **looser in one corner**. The disks go back to before their line's first tick, and the clocks go back too, to between the lost line's first tick and its last. The new line then begins later, so the lost ticks pass for those of replaced machines. They used to hold the server. With true clocks that rollback was missed already. Left, with no test. |
| `Ancestry::misses` ([K355](../bugs/K355-an-old-group-hides-a-rollback-from-its-backup.md)) | Right, and stricter: it refuses all that it did. An honest run that was dropped began before all that are kept, except across a handoff, as K355 says. |
| `paused` (`998d8456`) | Right, and as strict. It takes the lock that every save takes, and keeps it until the process has stopped. No assertion changed. |

## Vouches, sealed writes, skips and reopenings

Another model, which wrote none of these, read each against its commit.

| Change | Verdict |
|---|---|
| `with_the_planted_fault_it_is_a_retry_to_some` (`43b6cb02`) | As strict. Two replicas must still differ in the same way. The test without the fault is stricter, with three. |
| `no_receipt_of_a_former_authority_is_taken…` (`be65277c`) | As strict. Only the kill moved, so each case now plays what its assertion says. |
| K350 and K351 in `stranded.rs` (`f49cf8a5`) | Stricter: the exact tenure, three devices, nothing lost, and an audit. Both branches had one owner key, which hid [K440](../bugs/K440-a-saved-phrase-stopped-a-reopened-group.md) and [K441](../bugs/K441-a-new-owner-cannot-overrule.md). |
| `fifty_messages_at_once…`, `detours.test.ts` (`7919d86f`) | Stricter: a home has no allowance of 5.9 s, and the count of requests is still exact. |
| `Reordering` (`7919d86f`) | Stricter. The old attack is one of its four. |
| `writes.test.ts` (`0a82b052`) | As strict for what was promised: a home sees no signature but the first. It would not notice a parcel that a home can open, which `Parcel`'s own test covers. |
| `a_later_change_of_policy_is_no_warrant_for_a_floor` (`960ec270`) | Stricter, since it names the lie. The real entry is all that an authority can have. The case with no warrant is now only a vector, and has left this file. |
| `losses::read_to` (`61d9c908`) | **Looser than its reason, and mended.** It took any commit among the notices as delivered, even a message, which no application would show. It now refuses that. A second reader found that the mend only adds an assertion. A purge among the notices would still pass. |
| K68 in `parcels.rs` (`c0962aef`) | As strict: each asserts exactly what its expected failure did. `docs/promises.md` argues both. |
| K68 in `stranded.rs`, now in `lost_sources.rs` (`c0962aef`) | Stricter: the same story, under writes. |
| K69 in `trust.test.ts`; `true_words`, `warrants::governed` (`536c2395`) | As strict. Each checks the same words or bytes, and `governed` a longer warrant. |
| The simulation's `Set` (`536c2395`) | No checker is looser. Half of the old settings gave way to rules, and a rule now refuses some posts, purges and retentions, so a seed plays fewer of those. That was not counted. |
| A home's trunks (`4474faf2`), and another server's calls (`9eb29439`) | As strict: each is exact at its new limit. The limits themselves are three and eight times as high, also for a stranger's key. |
| The twins' times (`f5186a1d`) | Stricter, at 200 ms. A story with a handoff or a loss still compares seconds. |
| Vectors of light tails ("Give tails the skip that pages have") | As strict for the rules that remain, with two more lies. "Changes out of order" went with its check, and the roots that result must still link. "New settings left out" went with its field. |
| The page, back to its floor ("Name a page's authors in one request…") | As strict: the exact positions, from another client's history. |
| The page's `keys.test.ts`, in that commit | **Looser, as the page is.** It finds the certificate in the command line's history. Nothing now tests that a user of the page sees a key replaced, which `docs/keys.md` says that members do. Left. |

## Standbys, overrulings and overload

Another model, which wrote none of these, read each against its commit.

| Change | Verdict |
|---|---|
| `recovery.test.ts` (`8244e453`) | Right: two losses by `--anyway` from one backup tie. **A little looser.** The second backup has the recovery key, so no loss now undoes that and the later key together. Left. |
| K441 in `stranded.rs` (`2f5204be`) | Stricter: the exact refusal, her next record, the history and an audit. It no longer demands that her order alone succeed, which with no witness it must not. |
| `continuity.rs` (`2f5204be`) | Stricter. The chains of a stolen key and a former owner, which were undecided, must now fail to verify. |
| K55 in `overload.rs` (`065d1d24`) | The workloads and limits are the same. **The model is kinder:** a closed handshake sends no further flight, which is true of TCP, and a client learns how long it queued. Whether the old client fails on this model was not run. |
| `large_requests_that_wait_are_capped…` (`28232264`) | As strict: as many requests, as large, and the same assertions. |
| Two tests of `net` take an HTTP/2 user (`07ea00bc`) | As strict for HTTP/2. They say nothing of the thin framing, which Rust's users now speak. |
| The lab's `Timeline::waited` (`eabafbc7`) | It follows the scenarios' rule for a user's clock, and changes no gate. But it lowers the commit and tail figures of every scenario with an outage of a whole server, so those cannot be compared with earlier ones. |
| What a rescue excuses (`eabafbc7`, `750371f2`) | A run with no rescue is judged as before, and an unordered loss excuses nothing. **Looser than its reason** for a user whose join or removal was lost: all their refusals and banned returns are excused, at any time. No planted fault tests it. Left. |
| Two tests of listings call `list`, not `member` (`885f82dc`) | As strict: the same counts, and a new test has a row from another history. They no longer count the requests of `member`. |

## Waiting circles, and uncertain losses

Read by a model that wrote none of them.

| Test | Verdict |
|---|---|
| The judge's exception for a waiting circle (`fb11ed04`) | **Looser than its reason, and still so.** Any timely `Close` in the user's name excuses the stay. It asks for no moderator, guard or last member, so a circle kept after a leave or the owner's ban would pass. |
| The judge's privacy rules, while that circle waits | **Looser, and still so.** The stay never ends, so the rules on a stranger's write and on text sent out still count the kicked member. Their reads are checked against the group. |
| `repeatLost` takes only certain entries (`1e3a0d3c`) | Looser than its reason: the last, settled pass filtered too. **That pass takes all again.** It also hid that the page called uncertain commits lost, and that TypeScript's manual lacked `isCertain`. The page now says "may have", with no test. |

## Quotas, and growing a home

Read against their commits by a model that wrote none of them.

| Change | Verdict |
|---|---|
| `the_room_that_is_left_does_not_tell_how_many_circles_are_hidden` (`7a40cece`) | Stricter in what it asserts, which is equal answers. **But narrower than its name:** at 2 MiB the quota is one circle, and it tries nothing else. The quota of bytes is a rate, so by calculation one key's bans still fill a small server's share within hours. The stated limit spoke only of many keys, and now says this too. |
| Its old body, as `enough_keys_to_fill_the_group…` | As strict: the same seeds and assertion. It is fragile: one more draw of the server's randomness made it stop failing. |
| No members' quotas in the harness of `server` (`7a40cece`) | As strict: each older test meets the limits that it met before, which quotas would have hidden. None of them says anything about the defaults. |
| Raised quotas in `checks/` (`488cfbd6`) | The same, by reading. It was not run. |
| `a_home_of_one_can_go_back…` (`c6db6ca1`) | Right, since the refusal became a feature. **Looser, and mended:** a count of accounts had replaced equal files. The home must now also take a write, and keep it over a crash. |
| `a_silent_listener_times_out…` (`c6db6ca1`) | As strict: it is exact about the new words. |

That reader changed `an_address_has_so_many_registrations_and_connections…` itself, and nobody has read that. It failed once under load. By reading, an ended command's connection still had one of the eight places, and freed it later.
It now fills such a place again. The ninth connection must still be closed at once.

## Whole cuts, lent runs and screens that skip purges

Read by a model that wrote none of them, each against its commit.

| Test | Verdict |
|---|---|
| The judge's first screens (`6ace6b2f`) | Stricter on the count, which is now of messages alone. A backward run may pass a purge, as the promise now says, and never a message. |
| The simulation's first delivery, in that commit | **Looser than its reason:** a tail or a gap that came first could pass a purge too. **Now only a screen may.** |
| A standby far behind a purge (`f95744ab`) | As strict for a second copy, with 10 MB where it had 2. But no test on servers was left for 2 MB, which now wait in the backlog. **One is added.** |
| A source's time that passes the limit in the freeze (`b6c0671e`) | As strict. It holds the freeze open with 1,024 circles, since a refusal no longer does. |
| The handoff's model, in that commit | As strict: a remainder without its refusals must give another history, as a release without them did. |
| A start folds nothing of a dead copy (`95cfd726`) | As strict. It watches the footprint where it watched a count, and first shows that a fold raises it. |
| A changed byte in a request (`c56a6533`) | The same changes and the same second. With a trunk at each replica, a `Change` for an unknown trunk comes only from a changed id. |
| Changes go one call at a time (`a2bbc983`); a former server's vouch (`55d3ee0e`) | Stricter |
| Large snapshots that nobody reads (`6aa2ff76`) | Right for the new rule, and the cap on large ones is asserted as before. **Nothing there bounds the short ones,** or has a join retry after `Busy`. Left. |
| Lone readers (`3c6739a5`) | 206 ms where it had exactly 200. A beat for each read would take 300, so that still fails. |
| A home of one that is given two more (`c6db6ca1`) | It tests growth where it tested a refusal. It no longer compares the files, only the count of accounts. Left. |
| Fuzzing: a failed command may drop the backlog (`f95744ab`) | Looser by just that. It does not say which failures may, and an honest source needs some not to ([K525](../bugs/K525-a-false-run-kept-the-remainder-out.md)). The simulation covers that. |
| A copy that waits for a checkpoint (`8e9b0faa`) | As strict: none is wanted at first, then one is, and it stays so. |
| A relay's false skips (`8346a1b2`) | **It says less, as the home does:** a changed skip must miss the signed head, where it had to be refused. The reader's check of the signature is then the guard. |
| The order of replicas in TypeScript (`46f7fd2b`) | Stricter: all six orders |

That reader changed two rules, and **nobody else has read those**: the judge now counts the guard's lifting as a warrant, as [the protocol](../../docs/spec/protocol.md#warrants) does,
and the simulation judges a false run [by the target's readiness](../bugs/K525-a-false-run-kept-the-remainder-out.md).

## The libraries' outbox, and the page

Read by a model that wrote none of them.

| Test | Verdict |
|---|---|
| "A user's own removal comes once", in both libraries (`52e2e755`, `efb7c724`) | As strict: the removal must be in `notices`, and still be delivered exactly once. |
| The simulation's `tails.rs` (`52e2e755`) | Stricter across a removal. **Looser than its reason in one line, and mended:** any notice at the head counted as delivered, even a message or a purge. Those no longer do. |
| K69 in `trust.test.ts` (`80139702`, `c822c6c0`) | Right for a page that is hosted apart: they check every request to the home, and that the forgery took place. They say nothing of a page that its home serves, which is as it was. The limit's test keeps the theft of the key, and not the forged message. |
| K170 in `browsers.test.ts` (`c822c6c0`) | Narrower, as the bug is. **It had lost its last assertion, which is back:** once turned round, it would have passed on any error but `Unreachable`. |
| `.held` for `.failed`, in five of the page's tests (`5160161d`) | As strict: the same faults, counts and histories. One is stricter, since no click may be needed. |
| The page's `losses.test.ts` (`5160161d`) | The first is stricter, with a change of name. **The second was looser, and is mended:** it no longer asked what became of the lost message. |
| `staleness.test.ts` on IndexedDB (`5160161d`) | The same assertions. **One wait there and one in `losses.test.ts` had lost their limit of 60 s, and have it again.** |
| Markup in names, in `page.test.ts` (`80139702`), which nobody had listed | **Looser, and mended.** It looked in `#hall` and no longer in all of `main`, which lists groups by name. Only its icon and links to a fragment are excepted now. |

## An address's connections

`quotas::an_address_has_so_many_registrations_and_connections…` now takes a place again if an earlier command frees it late. A second reader, a model, found it as strict: the ninth connection must still be closed at once, which pins the limit.

## The judge's warrants, and false runs

The same reader checked two changes to the checkers. The lifting of a guard is a warrant by the protocol's own table, so the judge was wrong to call it a leak.
The simulation now sends half of its false runs with a cut, and judges those by the target's `Ready`. The other half stay in the backlog, where only the run's final state judges them. That follows whole cuts, and halves the direct checks.

## Before the release of 0.5.0

Read by a model that wrote none of them, each against its commit.

| Test | Verdict |
|---|---|
| The relay of `cut-off.test.ts` (`ff8b48aa`) | As strict. It holds the same bytes both ways, on old connections and new. It now passes on a close, which the authority makes only well after the test's 5 s. The test never asserts that the cut took hold, but it does: in three runs all 18 waits were 2.0 to 3.9 s. |
| `keptOrder` pauses the honest home (`1d870815`) | As strict. Only the honest code that plays the liar is kept from learning better. The home is serving again before the first trial, and the story still fails if no rival is made. It no longer has a home awake while the rival's handoff is made, but shows it the rival in two other ways. |
| K533's expected failure, and the fold's model (`769cd8a3`) | Turned round, and stricter. The model now takes a number on any entry, as the fold does. |
| K470's expected failure; `a_dead_standby_delays_nothing…` | Turned round. The second is stricter: it also searches the source, after 360 of the same 900 s. |
| The judge's rule on expiry (K470) | **A little looser than its reason.** It lets an empty circle expire at once and in any group, where the product waits 5 minutes and needs a standby. Nobody can read such a circle. Left. |
| The ranges of `Lost`, in both libraries (`f1e0095f`) | As strict: exact for the new rule, with one more reader. The doctor of `readersEndWithTheHistory` now takes out every drop, which is a coarser fault. |
| `cut-off.test.ts` (`12011e5f`) | **Looser.** It lost its 5 s on real processes, and would pass a wait of 100 s. It does now assert that the cut took hold. **The 5 s are back** (`8f504468`), so it is now stricter. |
| The log's `rounds.rs` (`ce4fe42d`) | **Looser on sharing, as the product is, and stricter on waits.** The same saving of writes to disk now takes six times the rate, and readers may have 301 rounds, not 159. Each write must end in 4 ms, and each read in 6, not 10. |
| `trunks_take_a_third…`, `a_few_light_tails…` (`07ed1cd2`) | Still exact. The held-up round is tried on tails, and a new test pins it for trunks. **Half as many light tails go at once beside joins:** 16. Without joins all do. |
| `direct_joins_that_nearly_fill…`; K393's expected failure | Stricter by two pauses; turned round with its 5 s. |
| The page's long gap (`12011e5f`) | As strict. It only keeps the page away until the gap is whole. |
| K611's expected failure; `a_rescue_takes_seconds…` (`8848c2ee`) | Turned round, and stricter. The second keeps its 1 s, which the manual promises only after a group-wide commit, and now makes one. |
| `enough_keys_to_fill_the_group…` (`cb355992`) | It shows the stated limit with 12 hidden circles, where it had 3. The test that guards the blur is unchanged. |

That reader changed `checks/`, and nobody else has read it. `losses` ends with two restores from one backup. A front's 30 s to serve count only while a replica of its server runs, which they nearly always do in the older parts.
With `--cuts`, a backup, an appointment and a rescue may be repeated for 30 s. The doctor of `formerTextsKeepToFloors` now says when it had nothing to plant, which still fails the run.
