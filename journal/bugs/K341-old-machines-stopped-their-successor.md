# K341: old machines stopped the server that had replaced them

**Fixed** before any release had it. Found by a model, in seeds 9100008, 9100029 and 9100071 of `--focus Restores` at `24cea0b7`. No commit was lost.

**How it showed.** A server was restored on other machines and reopened while the old ones still ran. Seconds later the new one held all its groups, and said that its disks had gone back. The old one had stood down, so nobody served them.
A sweep met it in 3 of 281 seeds, where it needs a tick to fall in a window of seconds. The likelier case failed at the first try: the old machines are only cut off, and come back a minute after the reopening.

**Cause.** The old machines send a [tick](../decisions/signed-ticks.md) in the very call whose answer tells them that they are replaced. It bears the server's key, is not in the new log, and is later than the hold. That was the whole test for a lost tick.

| Option | Verdict |
|---|---|
| The witness keeps a tick only if the caller has its present root | A server whose groups change often would never have a tick kept, and nothing would say so. |
| Send a tick only if the last call was answered | Closes the cut, and leaves the seeds' window. |
| A tick carries the time up to which ticks are settled | That time also rises as old runs are forgotten, so a server that had really gone back would pass over its lost tick. |
| A tick carries the time of the first tick since the last hold | Chosen. A hold stops every group, so a tick from a line that began before it belongs to no group that is served now. Disks that go back lose only ticks of their own line or a later one, which still count. |

By reading, one case is left: old machines whose very first tick comes no earlier than their successor's, so which have served for about 10 s at most. They can still have it held, and `server reopen` mends that.

The test is `old_machines_that_come_back_from_a_cut_do_not_stop_the_copy_that_has_replaced_them` in `server/losses.rs`.

**A second reading**, by a model, found a corner that this gives up. Disks go back to before their line's first tick, and the clocks go back to between the lost line's first and last ticks.
Those ticks then pass for a replaced server's, where they held this one before. With true clocks that rollback was missed already. No test shows it.

## A rollback to before the first tick

The tester of limits, a model, showed that a witness which answers misses such a rollback (the case `limits/04`). A log with no runs ignores every tick, and its first new one settles all earlier ones (`machine/src/ticks.rs`).
Only a hold or a restore should do that. Now a hold leaves a mark, and only a first tick after such a mark settles earlier ones. Until then `began` is 0.
That also ends the corner of the second reading, for a server that was never held. A source whose only witness is its standby now ticks too.

The test is `a_witness_shows_a_rollback_to_before_the_first_tick` in `one_history/starts.rs`, which was the expected failure. The case passes. The [start rule](../decisions/the-start-rule-and-the-lease.md) covers a witness that is late, and has the costs.

## Old machines that had only just been reopened

Their first tick could come after their successor's, since it waited for a timer and a witness. They then passed for the later line. Now a loss commits the first tick before it begins, so lines are dated in the order of their reopenings.
Two that are reopened in the same second, or by clocks that are further apart than the reopenings, still cannot be ordered: a tick has nothing else to order them by. That holds groups and loses nothing.

The test is `nor_do_old_machines_that_had_only_just_been_reopened_themselves` in `saved/losses.rs`. Its first form did not show the bug, since the old machines heard the home before they ticked. The present one cuts them off, and was not run without the fix.
