# K14: a stranger ended any server by filling its memory

**Found by** the tester of bad and greedy callers, a model, with the scripts `stress/05`, `06` and `07`. `stress/08` is the same mistake, made by a member.

**Cause.** The limits counted calls, and ended with the call. The bytes lived on in HTTP/2's queues, or were far more once decoded.

| Way in | Fix | Peak before, after |
|---|---|---|
| Refusals that are not read | Another server has 1,024 calls on a connection, not 262,144. A connection whose socket is full is charged for every stream that it can have made since. | Ended at 1 GiB; 52 MiB |
| A trunk's opening, 160 times its size | The decoder counts the memory of every list, and gives up at 8 times the request and 128 KiB. `request_bytes` counts that memory. | Ended at 1 GiB; 264 MiB |
| An early stripe's body | It is dropped unread, and the stripe waits 10 s at most | Ended at 1 GiB; 57 MiB |
| Small answers that are not read | Each chunk carries its charge until HTTP/2 lets go of it. Past 512 MiB, connections are closed. | Ended at 2 GiB; 655 MiB |

With 1,500 connections of unread refusals the peak was 553 MiB, and 427 MiB under a limit of 1.5 GiB on the process's data. All four controls pass.

**The same mistake elsewhere.**
- A hint's addresses are 24 times their size once decoded, and only some requests checked their number before a wait. A frame could make 1.1 GB of them.
  That is why the limit is in the decoder, and not on `seen` alone. TypeScript limits the items of all lists together.
- Requests on the servers' route counted only as errands: 4,096 of 1 MiB each. They now count as `request_bytes`, but for the pieces of a copy that is under way.
- The limits on calls and connections were the same for any machine. They now follow its memory.

**Whom to close.** The connection that holds most is an honest home with a backlog, once a stranger spreads theirs thin. The longest silent one is
nobody, once the stranger reads a byte now and then. So it was the one with most bytes times the time that they have waited, until [that failed](#smaller-answers-still-did).

**Not done.**
- To stop reading from a connection that cannot write. A home's pings and requests would wait behind its own backlog.
- To box `Verdict`, which would break programs that match on it.
- To size a connection by `Handler::knows`, which looks at every group, and admits any member's mock.

**Cost.** One small allocation and two shared counts for each chunk of a response, which was not measured. A tail's frame counts once for each
reader who waits for it, though they share it. So with some 2,000 readers a whole frame of 256 KiB behind, the slowest are closed and resume.
A home has 256 orders to hand off under way at one authority, so that they cannot take the calls that its pings need.

**What remains.** HTTP/2 keeps its tables at their largest, so a connection that once had 1,024 calls goes on holding about half a MiB (by reading), which only
the limit on connections bounds. A frame may still decode to as much as the protocol's largest listing, about 70 MiB.

**Tests**, seen to fail with the fix taken out: `crates/net/tests/loopback/unread.rs`, `all_the_lists_of_a_message_together_are_limited_as_they_decode` in `protocol`,
and `a_strangers_requests_count_as_what_they_take_in_memory_on_every_route` in `server`. TypeScript's is `bounds.test.ts`.
The test that held 30,000 calls on one connection now does so as a fellow replica, since for any other server that was the bug.

## The fix closed honest readers

**Found by** the tester of the fixes against outsiders, a model. More members paged history at once than the new limit holds, behind an ordinary
uplink. Each was closed just before its page ended, and its retry closed the next.

**Cause.** Nothing held pages back before they were built, so closing was the only brake. And the guess that only those who do not read have old bytes
was wrong: a frame counts whole until its last byte leaves, so the reader nearest to the end ranks first.

**Fix.** Unsent pages count as `page_bytes`, a quarter of the transport's limit. Past it each reader has one page of 64 KiB at a time, and `Busy` for
a second. A home with no room answers `Unavailable`, as it does for a snapshot. `snapshot_bytes` follows the memory, at half of the transport's limit.
`Busy` for every page was not chosen: a few keys that do not read would then keep everyone from history.

| The tester's script | Before | After |
|---|---|---|
| 540 exports of 3 MB, 400 Mbit/s, 512 MiB of memory | 17 done in 100 s, 32,804 connections closed | All in 41 s, none closed, peak 152 MiB |
| Its control, with 16 GiB | All in 43 s | All in 42 s |
| 800 readers of one whole page, 300 Mbit/s | 7 in 75 s | All in 49 s, none cut off, peak 333 MiB |
| Its control, with 450 | All in 13 s | All in 19 s |

The second script throws a short page away and asks for the whole again, which no client does. It counts those as cut off, so a copy told them apart.
`stress/05` to `08` and their controls still pass.

**Cost.** While 128 MiB of pages are unsent, history takes more round trips and signatures, and a home's users go direct for it.

**Tests**, all three seen to fail without the fix: `crates/server/tests/server/unsent_pages.rs`.

## Smaller answers still did

**How it showed.** Whom to close was chosen as before, so a crowd whose answers no other limit counts lost them near their end, and asked again.

**Fix.** The connections that would hold their bytes longest go first: what is left of them, at the pace at which the caller's host has acknowledged the rest.
That grows without bound for one who reads nothing, and falls as a reader nears the end. An eighth always counts as left, or stopping before the last
byte would protect a stranger. Age is told by the bytes of responses since, and not by the clock, so a stranger's burst does not make a slow reader look old.

| The tester's second script, changed to snapshots of 240 kB | Before | After |
|---|---|---|
| 900 readers, 100 Mbit/s, 512 MiB of memory | 213 done in 75 s, 6,297 cut off, 826 MB read | All in 20 s, 477 cut off, 231 MB read |
| 450 readers | Not run | All in 10 s, 58 cut off |

One run each, on a busy machine.

| Option | Verdict |
|---|---|
| The newest first | Strangers who trickle would keep everyone out. |
| Progress by what the socket has taken | Its buffers take most of such an answer at once, from those who read nothing too. |
| A clock that every charge moves | A large answer aged itself, and its reader was closed first in `answers_that_are_not_read_are_held_only_up_to_a_limit`. |

**Test**, seen to fail without it: `crates/net/tests/loopback/shedding.rs`.

**Cost.** One system call whenever a connection comes to hold over 16 KiB, and one for each such connection when some are closed.

**What remains.** Past the limit someone must go, so honest readers with most left to read are still closed, and ask again. Only Linux tells the pace.

## Idle connections

HTTP/2 keeps its tables at their largest. A user's idle connection kept 44 kB after one call, and 299 kB after 256 at once, where the limit on connections reckons 64 KiB.
One that has had over 16 calls at once is now closed gracefully when it has none. That costs such a user a handshake. The expected failure in `crates/net/tests/loopback/idle_memory.rs` now passes.

## Still open

The first has the expected failure `a_connection_with_a_tail_keeps_no_more_than_its_share_of_the_memory_after_a_burst`, and the second none.

- Another server's connection keeps its tables, and so does a user's that holds one call open. To close a home's would cost its next burst a handshake. To charge them would have honest homes closed first.
- A frame may decode to 70 MiB, which is the size of an honest listing's proof.
