# K67: Two faults together lost data with no sign

**Fixed where a witness answers, by [signed ticks](../decisions/signed-ticks.md). Three clocks that start ahead purge nothing, and are not believed at a restore. The rest is a
[stated limit](../../docs/promises.md#nobody-who-knows-better-is-heard)**, with its tests in `unheard.rs` and `divergence.rs`.

Found by a model that read the journal and the manual.

## A lost disk beside a snapshot

**How it showed.** A commit was on two replicas while the third was down. One came back empty, and the other on an older snapshot of its disk. The
server held nothing, said that all was well, and served the history without that commit.

**Cause.** Two replicas had data of their own, and nothing recorded how far either had come.

**Fix.** Every letter bears a watermark for each replica (`crates/log/src/watermarks.rs`): a generation, and how many committed entries its disk has. Each replica stores them with
its entries, at no further sync. One whose disk has less than is known of it counts as a copy. Beside a lost disk or another copy the server then stays shut, and `status` says why.

| Option | Why not |
|---|---|
| A replica's last position | It falls when an uncommitted end is cut. |
| The gate compares its peers' answers | They are of different moments, so a busy peer would seem to have gone back. Each replica judges only itself, and the gate asks again if one may not have heard. |
| A count of starts | It misses every snapshot since the last start. |
| Wait for the operator whenever a disk is lost and the others have restarted | It would close the rest. But a power cut that damages one log would then shut the server, which is to survive the loss of any one replica. |

My first version synced the new generation before it announced it. A replacement on a full disk then needed both peers again later, which an existing test caught.

**Tests.** `crates/log/tests/log/rollbacks.rs`, seen to fail with the watermarks ignored. The simulation's fault `OldVolume` then loses a commit too.

**Cost.** 36 bytes in each letter, and up to 50 in each write of a log. A replica that starts on anything but its latest files makes one more round trip, and each peer writes its index.
Two snapshots beside a current third now need the operator's word, as two copies do.

**What remains.** A snapshot from when the third replica went down, or later. In the other world all three lost power at that moment, and one disk died. The three disks are the same in both,
and in the second the server must go on. The third stores news about two entries late, so the same holds for a snapshot that much older. The expected failures are in
`crates/server/tests/known/double_faults.rs` and `snapshots.rs`.

## Two clocks that start days ahead

**How it showed.** All replicas restarted, two with clocks 6 days ahead. A retention of 3 days purged a message that was seconds old, although the third clock was right.

**Cause.** After a stop of all three, a leap of up to 7 days was believed on the word of two clocks. A log that stopped in its first second had saved no time, and believed any.

**Fix.** After such a stop, messages age no further than the earliest clock that could be right, and `status` says `TIME NOT CONFIRMED`. A clock that is over 10 minutes before the saved time
cannot be right, so one that was reset to 1970 costs nothing. A log with no saved time goes by its entries'.

**Tests.** `leaps::two_clocks_that_start_days_ahead_of_the_third_purge_nothing`, which was the expected failure, and two in `crates/log/tests/log/time.rs`.

I first had a new log save its time before its first entry. That moved the timing of every start, and four unrelated tests of the server then failed, one each in `lost_links`, `outages`, `retiring` and `shared_pages`.
In the last, a gap of 3.4 MB cost 22 MB. They were not traced, and pass without that write, so they rest on timing.

**Cost.** After an outage, one clock that has stood still leaves the time unconfirmed until it is set or the operator confirms. The server serves meanwhile, and purges late.

**What remains.** Three clocks that start up to 7 days ahead read just as three right ones do after an outage of that length. At first the time itself waited for the third clock, which let [one slow clock expire invites](K124-one-slow-clock-expires-invites.md).
Now it follows the two, so two that are ahead end invites early. Both expected failures are in `double_faults.rs`.

## Three clocks that are far ahead at a restore

The promise is that a leap of over 7 days waits for the operator. After a restore, `set_time_after_loss` believes three clocks that agree at any distance, since a backup may be of any age.
The groups are held, so nothing is purged. But with clocks a year ahead that were then set right, the server's time stayed a year ahead.

No fix has been tried. The expected failure is `three_clocks_that_are_a_year_ahead_at_a_restore_wait_for_the_operator` in `double_faults.rs`, seen to turn with that step taken out.
`leaps::a_server_that_is_restored_from_an_old_backup_goes_by_three_clocks_that_agree` asks for today's rule, and would have to change with a fix.

## A replica whose state is wrong

It signs until the next comparison, about 12 s. The expected failure is `a_replica_that_differs_shows_nobody_its_own_history`, in `crates/server/tests/server/divergence.rs`.

**A fix is possible.** An earlier argument said that if each answer waited for a peer, a wrong replica beside a dead one would stop the group. So would its death, and the other choice is to sign two histories.

**The attempt, which is not in this release.** Each replica took its digest after every entry, and published a state only once one peer had had the same. Receipts, snapshots, tails and a handoff's copy all come from
published states. It went on applying meanwhile. One that both peers contradicted stopped at once, and two that differed refilled nobody.

The expected failure then passed for each replica, and so did three new tests of a machine that goes wrong while it runs. So did 200 new seeds of the simulation. On real processes, with data from 0.3.0, all writes succeeded with each replica
down, with one paused and after a refill.

| Option | Result |
|---|---|
| Compare only at a start | Not built. Memory can fail later. |
| Ask a peer before each signature | Not built. Tails are filled one after another, so each would cost a round trip. It would also miss a handoff's copy. |
| Every replica calls both others | The busiest link in the simulation's steady load went from 0.40 full to 0.59. |
| Only the followers call | 0.51 |
| One follower calls, and the others if it is late | 0.45. With 10 ms between replicas, a write took 20, 30 or 40 ms by the replica that it came to, where each had taken 20. |

Tests caught two mistakes of the first version. Callers waited for ever for a state that was never agreed, and a state from before a loss was published ahead of its record.

It first seemed to make two things worse for a server with no such fault. Both were older bugs, and are fixed:

| What was seen | Cause | The attempt with that fix |
|---|---|---|
| In the test of privacy, a handoff was answered after 30 s in place of 0.25 s. | [K176](K176-replicas-with-one-origin-fork-their-log.md). With that test's constant dice the target's replicas really differed, and the comparison stopped one. | The test passes. |
| A refill on a link of 2 Mbit/s began again, and took 74 s in place of 39 s, for 6 seeds of 66. | [K177](K177-a-refill-fetches-twice-after-a-replay.md) | The test passes for all 66 seeds. The same build without the fixes failed for 2. |

**Why it is still left out.** It can hang an honest server, which is worse than the bug. Its tester, a model, paused one replica until the log was trimmed, killed another under writes, and resumed the first.
The server never served again in 8 runs of 29, and did in all 11 without the change. A refill's manifest describes the leader's applied state, but its slots and blocks came from the published one.
So the leader waited for its only peer to agree, and that peer for its refill. Serving refills from the applied state might mend this, and was not tried.
By reading, a checkpoint could also erase blocks that the published state still names. Two runs of the record's checker, with 296 faults, lost nothing.

Six tests had to change: three that count round trips, and three that rest on chance. A second reader, a model, found three of them weaker than before. `a_trim_during_a_read_error_loses_no_entry_and_is_made_up_for` misses its moment for 7 seeds of 16 without the change too.

## An attempt to refute the limit

By a model that did not write the argument.
**The three rows stand, and each has its test.** No rule tells two fast clocks from one slow one. Invites could wait for a witness as purges do, but would then outlive their time after every real outage of a lone server.
A wrong replica is a price, a round trip for each write, and the manual says so.

## One boot with a wrong clock

**Fixed if the clock is right within two minutes, or a witness answers. Open otherwise.** Found by the tester of the stated limits, a model, on real processes: the case `limits/13`.

**How it showed.** Three replicas on one machine ran for 3 s with its clock six days ahead. A link with five days left was refused, and so were handoffs in both directions, by the manual's rule for 96 days.

**Cause.** After a stop, a leap of up to 7 days was followed at once, and the time never falls.

**Fix.** [The leap is on trial first](../decisions/a-leap-after-a-stop-is-on-trial.md). That file has the options and the price.

**Tests.** In `wrong_boots`, `a_wrong_boot_leaves_no_harm_if_it_is_short_or_a_witness_answers`, seen to fail, and `after_a_real_outage_the_time_is_right_in_two_minutes_or_once_a_witness_answers`.
The rest is the expected failure in `known/wrong_clocks.rs`. It replaces the test in `unheard.rs` that asked for the early end of an invite.

## The expected failures today

`known/wrong_clocks.rs` has one each for the invite that two clocks end, the handoff that they hold up, and the purge to which a witness agrees. That of the wrong replica is in `saved/divergence.rs`.

## A witness that is ahead too

**Fixed.** [Only the operator's word lets a leap purge](../decisions/what-is-due.md#whose-word-makes-a-leap-count). The expected failure has become `a_leap_that_a_witness_agrees_to_purges_nothing_until_the_operator_does`.

## Invites and handoffs after two wrong clocks: open

A server with no witness starts, and two of its clocks say that six days have passed. In one world they have. In the other they have not. Its disks, clocks and messages are the same in both, for as long as the clocks stay wrong.

Each commit needs a date, dates never fall, and the fold ends an invite by them. So the server has two choices, whatever else is designed:

| It dates commits by | In the first world | In the second |
|---|---|---|
| Its clocks | All is right. | Invites end early, and the group is ahead of other servers. |
| The time at which it stopped | Every date is wrong, and no invite is made or ends and no handoff begins, until an operator comes. | All is right. |

The first world is every lone server after a night off. The second takes two wrong clocks, which is past the one that is promised. Any wait before the leap only moves the line. The three tests in `known/wrong_clocks.rs` show what it costs.

**A second reader, a model, refuted this as a limit.** The second row gives no wrong answer about an invite, and a leap of over 7 days is already treated so. It is a price: an operator's word after each stop of a server with no witness. The bug stays open.

## Every leap needs a word

**Fixed.** After a stop, a leap of over 10 minutes is followed only on a witness's word or the operator's, as one of over 7 days always was. The trial, its contradiction and the third clock's dispute are gone, about 90 lines.
The three expected failures pass, in `whole/wrong_clocks.rs`.

**The price.** A server with no witness that kept running needs `server confirm time` after each stop of over 10 minutes. Until then `status` fails, its dates are early, it makes no token, hands nothing off, and puts off the invites that the stop may have ended.
To take the kernel's word that its clock is synchronized was weighed on paper. systemd's `ProtectClock` forbids that call, and tests would depend on their host.
