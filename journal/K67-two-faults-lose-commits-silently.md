# K67: Two faults together lose data with no sign

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

A commit is on two replicas while the third is down. One of them comes back empty, and the other on an older snapshot of its disk. The
server holds nothing, says that all is well, and serves the history without that commit. Apart from this, all replicas restart and two have
clocks 6 days ahead. A retention of 3 days then purges a message that is seconds old, although the third clock is right.

## Cause

Two replicas have data of their own, so the start finds no loss, and nothing records how far either had come. After a stop of all three, a
leap of up to 7 days is believed on the word of two clocks.

## Expected failures

- `an_empty_disk_beside_an_old_one_loses_no_commit_unnoticed`, in `crates/server/tests/known/double_faults.rs`
- `two_clocks_that_start_days_ahead_of_the_third_purge_nothing`, in `crates/server/tests/known/double_faults.rs`

Also run once with the trigger left out. With only the empty disk, or only one wrong clock, nothing is lost.

No test shows that a replica whose state is wrong signs until the next comparison.
