# K53: one user stalled every other group for a minute or more

**Fixed, but for turns at the disk.** Pages now [share one window](../decisions/a-window-for-pages.md), and the expected failure passes, in `server/paging.rs`. What follows is the earlier record.

**Found by** the tester of bad and greedy callers, a model, with the scripts `stress/09`, `10`, `11` and `16`.

**Cause.** Work that was queued for a caller outlived the caller, or cost far more than the request that asked for it.

| Way in | Fix | Another group's wait before, after |
|---|---|---|
| A home follows a stream from far back and drops it, 2,048 times in one request | A feed that nobody reads any more is not filled. One that is behind gets 2 MiB in a turn, and then queues again. | Over 60 s; 12 ms |
| Opens that need the disk, whose callers hang up | A read that nobody awaits is not begun | 109 s; 29 ms |
| Tails that hang up while their frames wait for the budget | A frame that is never sent gives its share back. A long wait has a status every 30 s. | 43 s; 1 ms |
| Retries of a short entry at the end of a block of large ones | The header is made from the block's remembered ids and that one slot, and a request's retries share their blocks | A median of 822 ms; 9 ms |

The figures are from one run each, on a busy machine. All four controls pass.

**Not done.** To have tails queue on one lock and pay as they leave. A tail whose socket is full is not polled, so it would hold that lock against all others.

**What remains.** Callers who stay can still take turns in proportion to their number: a home that follows many circles from far back, or a
member's 512 opens at the disk. That needs fair shares among groups. Nothing was done about pages giving way to joins: on a simulated link of 10 Mbit/s, sixteen
connections of pages took a join from 55 ms to 787. That is an expected failure in `crates/server/tests/known/greedy_users.rs`.

**Tests**, each seen to fail with its fix taken out: `feeds_that_are_behind_take_turns_and_one_that_was_left_gets_none` and
`a_tail_that_waits_for_minutes_is_never_silent_for_longer_than_an_idle_one` in `tail`, `a_read_that_nobody_awaits_any_more_is_not_begun` in `host`,
`the_receipt_for_a_retry_costs_its_own_slot_and_not_its_block` in `replica`, and `tails_that_have_hung_up_delay_no_other_groups_tail` in `server`.

**Expected failure** for turns at the disk: `crates/server/tests/known/disk_turns.rs`. It stands one reader, on simulated time, for the pool that takes reads in the order of their coming.
One group asks for 40 old screens, and another's single one is answered after all 40. A home that follows many circles from far back has no test.

**Turns at the disk are closed.** A group reads 16 screens at once. The expected failure had been wrong: its screens were in memory. It is now `bounded/disk_turns.rs`, and checks that the disk was read.
