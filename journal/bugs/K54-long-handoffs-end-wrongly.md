# K54: A long copy was dropped, and a hopeless one never ended

Found by the tester of handoffs, a model, with their scripts `handoff/07` and `handoff/09`.

## How it showed

A copy arrived steadily for over 10 minutes from a source that the target could not call. It was dropped, and the owner was told `CopyFailed`.
Apart from this, a handoff on 2 Mbit/s under 2.2 Mbit/s of writes had neither ended nor been given up after five minutes.

## Cause

The target counted only answers to its own calls as hearing from the source. Passes that had stopped shrinking ended an attempt only while they
were under 8 MiB, and otherwise only the hundredth did, which never comes if each is longer than the last.

## Fix

- A copy that has grown counts as hearing from its source (`authority/src/handoff/fate.rs`). Such a target hears of an abort from [the owner](../decisions/the-owners-mandate.md).
- After a pass of over 8 MiB that was no smaller than the one before, the next may be no larger still (`source.rs`). The attempt ends as `Stalled` as soon as it is, and the source's log says that writes outrun the link.
  So a hopeless handoff takes its first pass and twice its second. One burst makes only one pass grow. A pass after a failure is not compared.

Not chosen: to count three whole passes, which at ten times the link's rate take a hundred times the first. Nor a limit in minutes, which a burst during a copy of hours would meet.

## Tests

In `crates/server/tests/server/long_handoffs.rs`. The first two were expected failures, and so were seen to fail without the fix.

- `a_copy_that_arrives_for_over_ten_minutes_is_kept_although_the_source_takes_no_calls`
- `a_handoff_on_a_link_that_is_slower_than_the_writes_is_given_up`
- `a_handoff_outlasts_a_burst_that_makes_one_pass_grow`

`handoff/07` passes, and so does its control: the group moves after 13 minutes. `handoff/09` passes: the handoff is given up after 104 s. So does its control, in which it ends after 46 s.

## Cost

A handoff is given up if writes outrun the link for two passes, although they might have eased later. It must then be ordered again, and starts from nothing.
