# K83: slow readers held a trunk's places, and stopped their home's writes

**Found by** the tester of homes, a model, on real processes.

**How it showed.** 600 tails at one home each read 64 kbit/s, and 3 MB were posted. A write through that home to another group of the same authority took 17 s, or failed for a user who could not go direct.

**Cause.** A tail that is behind begins a backfill, which takes one of the trunk's 512 places. It was polled only as part of the response, and the transport looks one chunk ahead. So it kept its place while the reader drained the frame before.

**Fix.** A home's backfill is a task of its own, which ends with its tail. It holds its place for one round trip. Backfills were not given a window of their own, since users already take turns in this one.

**Cost.** Each slow tail holds one batch more at the home. Before, at most 512 of them did.

**Tests.** `server/slow_readers.rs` was the expected failure. In the tester's script the slowest write took 880 ms with 600 readers, and 1,074 ms in its control with 480, on a busy machine.
