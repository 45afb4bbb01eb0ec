# K99: a write waited for good behind a call that was not being polled

**Found by** a tester of the clients, a model (their script `4-a-write-waits-for-good`).

**How it showed.** A bot's `select!` loop kept retractions in a `FuturesUnordered`, and awaited `send_text` in another arm. That never returned, with a healthy server and a time limit of 3 s.

**Cause.** A write takes its place in the order when it is first polled, and only its caller's own future filled that place. A call that asks for the time or checks receipts for all others had the same fault: it kept its turn while it was not polled.

**Fix.** Whatever other calls wait for runs in a task, which ends if the call is dropped: an entry that takes a request to make (`writer.rs`), and each turn (`turns.rs`). TypeScript's promises run by themselves.

Ending the later write at its time limit would have given an error where none is needed.

**Test.** `a_call_that_is_not_being_polled_holds_up_no_write`, in `crates/client/tests/client/order.rs`, was seen to fail without the fix. The script passes, with and without its control.

**Cost.** One task for each such call. A plain write with a fresh time needs none.
