# K6: A source learns that it handed off

Found by the tester of disks, a model, with the script `disks/2`. The tester of the core and the operator's procedures, also a model, showed the part about the target's answer.
This is the half of the fix that does not depend on telling a copy from the disk itself, which a snapshot beneath the file system does not allow.

A source's three replicas were put back to before its release. It gave a member a receipt for a write that was not saved, while the true authority was up.

## Cause

It asked nobody. And when it offered the group again, it took the target's word that the tenure had begun for a refusal, aborted, and served on.

## Fix

- After a start, a replica asks for each group's chain: the four homes with the most members, and the target of an attempt under way. The group's first signed answer
  waits until all have answered, for 2 s at most. A longer chain stops the tenure, and members are sent on. It needs no trust, since the source's own key signed it.
- It asks nobody if both its fellows have done so since their own starts. So a rolling restart costs one call to each.
- A source that is told that the tenure has begun fetches the target's chain. The word alone stops nothing, or any target could stop a group.

Groups are asked about in the background, 32 at a time, and at once when a request waits. To ask only on a request would show a home when a hidden circle is first used.

## Tests

In `crates/server/tests/server/lost_handoffs.rs`. The first two were seen to fail without the fix, and the third bounds the cost.

- `any_home_that_answers_in_time_shows_it_before_it_signs_anything`
- `the_target_shows_it_at_the_start_or_when_it_is_offered_the_group_again`
- `silent_homes_cost_two_seconds_after_a_power_cut_and_nothing_after_one_restart`

`disks/2` passed in both stories with this half alone, and so did its control.

## Cost

After all three replicas were down, a group's first answer waits for a round trip to those homes, or 2 s if one is silent. Each replica makes up to five calls for each group.

## A witness that starts late

Found by the tester of the handoffs' fixes, a model. Each witness was asked once. After a shared power cut, a home that started 5 s later was never heard, and the source went on giving receipts.

The leader now asks the silent ones again in the background, after pauses that double from 2 s to a minute, until they answer. One that is gone costs a call a minute for each log, however many groups it had.
A first try, by every replica and at most 10 s apart, broke the test of what a dead home may cost: 74 calls in two minutes, where 20 are allowed.
A replica that restarts alone does not take the asking up again. The test is `a_home_that_starts_late_shows_it_then_and_what_was_written_meanwhile_is_kept`, seen to fail without the change.
The tester's script passes, with and without its control.

## What cannot be closed

A server that is rolled back whole, and reaches no witness, sees just what a power cut shows. To wait for one would let a dead home stop the group. Homes show a missed handoff, not lost commits.
A source that lies need not ask, and can keep the homes' addresses from its target, which has only their keys. The expected failures are in `crates/server/tests/known/former_authorities.rs`.

## New positions after an unclean stop

**Built, and left out.** A replica keeps a file `running` until it stops cleanly. If no two stopped so, none has run on, and no witness answers, each group declares a loss by its standing order before it is served.
A group with a standby, a handoff under way or 32 losses does not. The cases `limits/03`, `04`, `06` and `08` then passed with their controls, as did all 261 tests of the command line.

| What stood in the way | State |
|---|---|
| After a power cut that lost nothing, a client's list of lost commits was not empty. Probably that was the one which had only written since. | Not mended. A false alarm after a plain power cut was not acceptable. |
| A handoff just after the start was refused with `StaleChain` | Changed: a request for the chain waits for the loss |
| 100 of 1,019 tests of the server failed, and about 15 of the Rust client. Most cut the power to change a setting, or put disks back to stage a fork. | All but 6 of the server's passed once the harness could hide the mark |
| The simulation reads histories by dense positions, and took 75 GB | It needs the same, or a model of losses in every story |
| Two TypeScript tests failed. `checks/` and the page were not run. | Not traced |

A snapshot of a cleanly stopped server would still fork: that is claim A of [the decision](../decisions/the-start-rule-and-the-lease.md). A client's head with its first write was not built. It could only narrow this, since a member who lacks the lost commit may write first.

A second reader, a model, read the attempt. **No row of the table shows that it cannot be done:** the first is one untraced fault, and the rest are work on tests. Leaving it out was right while that fault stands.
It also left out groups with a standby, of which [K1320](K1320-a-standby-vouched-for-a-short-rollback.md) closes a part. A following backup that notices a rollback still tells the server nothing.

## Closed by jumps

[Jumps](../decisions/jumps.md) give new positions after an unclean stop of all replicas, with no record of the chain and no alarm. The expected failure now passes, in `one_history/jumps.rs`, and so does the case `limits/03`.

## What was left after jumps

| Case | Now |
|---|---|
| A stream's 1,025th jump | **Fixed.** The start holds its group, and the reopening gives new positions. It had gone on with the old ones. |
| A circle or a channel that its first entry makes again | **Fixed.** One whose entry could be from before the start jumps at once. That is every one made in the first three minutes. Only position 0 is shared, by the same entry. |
| Saved commits on disks that all go back | No disk has them. It can only be noticed, by a witness or a member. |
| A copy of a clean stop, with nobody to ask | **Fixed**, after a second reader had called it a price. See below. |
| A snapshot of memory | The first limit. The process resumes in the state of one that was paused, randomness included, so it does what that one does until a witness answers its next tick. |

## A copy of a clean stop

To stop a server before its snapshot is what a careful operator does. So a server that names no witness now jumps at every start of enough replicas to have lost a commit. One that names a witness has each start recorded there, which shows the copy.

| Option, by reasoning | Verdict |
|---|---|
| Count such a start as unclean | Two lines. But a restarted witness would then renew nothing beside a dead standby, and a home of another version would hold up each restart. |
| Jump only while half of a stream's 1,024 are left | No restart would ever hold a group, but the bug would return unannounced. |
| **A third origin, which jumps and does nothing else** | Chosen. |

**Cost.** With no witness, a stream that is written after a restart of all replicas takes a jump, and 16 bytes in each snapshot. After 1,024 of those the next start holds its group for `server reopen`: in under three years, if all are restarted each night. A rolling restart costs nothing.

**Test.** `jumps::nor_does_it_after_a_copy_of_a_clean_stop`.

## The argument for the rest

| What stays | The other world, in which the server has the same bytes and must go on |
|---|---|
| All disks go back, and the server serves without saved commits until someone who knows is heard | The power was cut at the moment of the snapshot. This is the third limit. |
| A snapshot of memory uses positions again | The machines were paused. Whatever the process does next, it did after the snapshot too, and only a question to another server before each commit could tell. This is the first limit. |
| A write that was under way at the snapshot lands before the jump | It had a receipt, and the power was cut. [K1800](K1800-a-replica-that-ran-on-was-behind.md) has that argument. |

The expected failure of the first is `jumps::a_server_with_nobody_to_ask_notices_that_all_its_disks_have_gone_back`.

**A second reader, a model, upheld the first and the third. The second stays open** where the machines can see that they were suspended, as when their clocks leap: a jump is harmless after a pause too.
Its expected failure is `a_server_with_nobody_to_ask_jumps_after_all_its_machines_were_suspended`. The jump would have to come before any commit that was waiting, which only the gate can ensure today.

## A snapshot of memory

**Open. [A patch](../decisions/suspensions.patch) jumps where the clocks leap, and is left out.** The agreed time runs on while any replica does. So if two clocks are suddenly 30 s ahead of it, all were suspended, or were set together. Whichever replica sees that names a restart, as the gate does: streams jump, and a named witness is asked.
A replica whose own clock leaps stamps no batch until it has heard a fellow's anew, so a write that was waiting comes after the jump.

| Option, by reasoning | Verdict |
|---|---|
| A suspended replica goes through its gate again | It would need every voter, and one wrong clock would cost an election. |
| The leader goes by its own clock | One wrong clock would have writes wait for the witness. |
| Any long silence | A split is no sign of a snapshot. |

With it the expected failure passes, once that sets the machines' clocks: it only pauses their traffic. One wrong clock makes no jump. So do the log's tests, and about 1,380 of the server's but one:
`standby_clocks::the_lag_counts_the_time_that_a_cut_was_on_its_way` sets all clocks ahead and then counts commits by their positions. The clients' tests and those on real processes were not run with it, which is why it stays out.

It would make a pause of all replicas for 30 s count as a start of all. It would not cover clocks that are set right only after the first writes.

## A rollback of under 13 s

**Open.** Within one run it shows to no witness, since ticks are 10 s apart. Positions jump, and a member who holds a lost commit stops the group. Only a word to the witness before each receipt would close it, which was not built.
The expected failure is `restarts::a_named_witness_shows_disks_that_go_back_by_less_than_a_tick`.
