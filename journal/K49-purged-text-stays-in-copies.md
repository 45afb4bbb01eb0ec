# K49: Purged text stays in copies of a group

**Open. No fix has been tried.** Found by the tester of handoffs, a model, with their scripts `handoff/02` and `handoff/08`.

## How it shows

A group goes to a server of which one replica is down, and comes back. That server is retired. Ten minutes after a purge, the text is still
in a file of each of the authority's replicas. Apart from this, text that is purged 5 s into a slow copy is on the target's disks a minute
later.

## Cause

A released tenure is erased only when its own target answers `Settled`, and purges reach only the tenure that governs. A pass of a copy
reads one view to its end, so a purge travels only in the next.

## Expected failures

- `a_group_that_has_come_back_from_a_retired_server_leaves_no_old_copy`, in `crates/server/tests/known/leftovers.rs`
- `text_that_is_purged_during_a_long_copy_does_not_stay_at_the_target`, in `crates/server/tests/known/leftovers.rs`

Also run once with the trigger left out. With no replica down, or with the purge before the order, the text is in no file.

A third way in was what a failed checkpoint left of a stream that then went (the script `log/6`). That has a fix of its own: a failed
checkpoint is now followed by a search for stray blocks.
