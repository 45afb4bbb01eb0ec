# K65: Time shows how busy hidden circles are

**Open. No fix has been tried.** Found by a model that read the journal and the manual.

## How it shows

On a link of 10 Mbit/s the owner's handoff takes 0.3 s if a circle that they are not in is empty, and 4.4 s if it holds 5 MB (simulated
time).

## Cause

A handoff copies every stream and ends when that is done. Circles also share a log, disks, cores and the limits that are marked *shared*.

## Expected failures

- `a_handoffs_duration_does_not_tell_the_owner_how_busy_a_hidden_circle_is`, in `crates/server/tests/known/hidden_load.rs`

No test shows the shared limits or the timing of joins and tails. `timing_channel` is a measurement, and is not run by default.
