# K54: A long copy is dropped, and a hopeless one never ends

**Open. No fix has been tried.** Found by the tester of handoffs, a model, with their scripts `handoff/07` and `handoff/09`.

## How it shows

A copy arrives steadily for over 10 minutes from a source that the target cannot call. It is dropped, and the owner is told `CopyFailed`.
Apart from this, a handoff on 2 Mbit/s under 2.2 Mbit/s of writes has neither ended nor been given up after five minutes.

## Cause

The target counts only answers to its own calls as hearing from the source (`authority/src/handoff/fate.rs`). Passes that have stopped
shrinking end an attempt only while they are under 8 MiB (`source.rs`), and otherwise only the hundredth does.

## Expected failures

- `a_copy_that_arrives_for_over_ten_minutes_is_kept_although_the_source_takes_no_calls`, in `crates/server/tests/known/long_handoffs.rs`
- `a_handoff_on_a_link_that_is_slower_than_the_writes_is_given_up`, in `crates/server/tests/known/long_handoffs.rs`

Also run once with the trigger left out. If the target can call the source, or with under a quarter of the writes, the handoff ends.
