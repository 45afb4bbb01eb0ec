# K1300: a reader who resumed was not told of a loss

**Fixed.** Found by the reviewer of the clients' fixes, a model, on real processes, with controls that passed. [K630's second fix](K630-a-light-reader-keeps-lost-messages.md#a-loss-of-nothing) caused it, and no release had it.

**How it showed.** A program was given a message, a loss took it, and no `Lost` came.

| Story | What was wrongly taken for a bound |
|---|---|
| It read by `messages()`, and ended without a save | The store's heads. Only sessions were counted as reading on. |
| Its store's file was put back to an older copy | That copy's heads |
| With no store, it crashed, was kicked from the circle, and started again. The loss also took the kick. | The run's first snapshot, which lacked the circle |
| With no store, a second process read and crashed between two sessions of the first | The run's first snapshot |

| Option | Outcome |
|---|---|
| Count pages too, and trust the store | It mends the first story alone. An older copy of a store cannot be told from a reader who was away. |
| Always tell | Every open tail and page would warn after a loss of nothing. |
| Leave `Lost` out only if the same session's last snapshot had the stream | Chosen. It still goes by the store's count of other processes, which now includes those that read pages. |

**Cost.** A reader who resumes after a loss of nothing gets `Lost`, as in 0.5.0. Reading pages takes one update of the store after each save. [K1303](K1303-an-uncounted-process-misses-a-loss.md) stays.

**Tests.** Three in `whole/empty_losses.rs` and one in `empty-losses.test.ts`, all seen to fail. The older demand that a reader with a store gets no needless `Lost` cannot hold beside them, and is now K630's expected failure.
