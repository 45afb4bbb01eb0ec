# K2713: the binding differed from the library under it

**Fixed.** A tester, which was a model, found it (`clients7/10`, `13`, `14`, `16`). `repeat_lost` failed on what had just been listed, a confirmed text came again, a failed join left a group in the store, and a store that blocked stalled every group.

**Cause.** The binding made an error of a write that was no longer listed, confirmed only its own copy of a text, and stored a group before its join. `Client::open` read the store on a worker.

**Fix.** Each now does what Rust's call does, and `open` reads on a thread for blocking work.

**Test.** Three tests in `test_library.py`.
