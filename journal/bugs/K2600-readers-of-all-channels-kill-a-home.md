# K2600: readers of all channels killed a home, and then the authority

**Fixed.** Found by the tester of limits, a model, with `limits7/01`. Fifty people a second joined through a home of 1 GiB and followed 1,000 channels. It aborted at about 1,300 readers, having refused nothing. They went direct, and ended the authority's replicas too.

**Cause.** A tail takes about 0.55 KiB for each stream, and only each reader's own limit counted streams. Opens under way were counted by number. Four limits in bytes were the same for any memory, and came to over 900 MiB.

**Fix.** `tail_bytes` gives all tails a quarter of the memory, and `open_bytes` gives opens a sixteenth. Both count whole 32 streams, so an ordinary reader is never refused for those who read many. Each is checked before a join is committed. The fixed limits now shrink below 4 GiB, as the caches do.

| `limits7/01`, one run each, on a busy machine | Home | Authority's replicas |
|---|---|---|
| 0.7.0, by the tester | Aborts at 1,300 tails | Two or three abort in two runs of three |
| Now | 370 tails, 442 MiB at most | 370 tails each, 307 MiB at most |

**Cost.** A process of 1 GiB holds 370 tails of 1,000 channels for one group, and 23 such opens at once, where a thousand tails used to fit. A full home answers `Unavailable`, so those readers try the authority.

**Tests.** `bounded/working_memory.rs`.
