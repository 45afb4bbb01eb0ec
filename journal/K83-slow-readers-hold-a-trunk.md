# K83: Slow readers hold a trunk's places, and stop their home's writes

**Open. No fix has been tried.** Found by the tester of homes, a model, on real processes.

## How it shows

600 tails at one home each read 64 kbit/s, and 3 MB are posted. Once they are behind the home's 8 s of frames, a write through that home to
another group of the same authority takes 17 s, and gets through only by going direct. The tester's member who could call only the home got
`OutcomeUnknown`. Home, trunk and authority are idle, and no tail is dropped.

## Cause

A tail that is behind begins a backfill, which takes one of the trunk's 512 live places (`home/src/upstreams/relay.rs`) and is polled only
as part of the response (`tail/src/tail.rs`). The transport looks one chunk ahead (`net/src/chunks.rs`), so each frame starts the next
backfill. That keeps its place while the reader drains up to 256 KiB, which takes 32 s. The simulated network looks ahead in the same way.

## Expected failures

- `slow_readers_of_one_group_delay_no_write_through_their_home`, in `crates/server/tests/known/slow_readers.rs`

Also run once with the trigger left out. With 480 tails no write takes 5 s.

The tester suggests running a home's backfill as a task of its own that is aborted on drop, so that it holds its place for one round trip,
and giving backfills a window apart from live requests.
