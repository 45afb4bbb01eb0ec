# K37: slow links and slow readers failed exports and tails

**Found by** the tester of the clients, a model.

| How it showed | Cause | Fix |
|---|---|---|
| `history` on 2 Mbit/s and 16 cores printed nothing, and exited 3. `audit` did the same on a slower link. | A page for each core shared the link, and all missed their limit together | Both use the pacing that only gaps had, now `ReadAhead`. They begin with one page. |
| `history` of large messages took 530 MiB | A part was 1,024 commits, whatever they weighed | A part is one page, of 1 MiB at most |
| Both libraries: below about 210 kbit/s no whole page arrived in time, in a walk, a gap or a check of receipts | Every try asked for the same page | If time runs out while a page is arriving, the read asks for as many slots as are sure to fit the bytes that came. Each quick page doubles that. |
| Both libraries: on such a link a session never opened, if its snapshot had large pages | The same | It is asked for again without pages, which are then read apart |
| A reader that paused made `tail` exit 3, or ignore SIGTERM | It printed on its only thread, so pages ran out of time unread | It prints on another. After a signal the reader has 2 s to take the rest, which otherwise does not count as shown. |

**Cost.** Messages of over about 900 bytes do not fit 1,024 to a page, and the rest of such a part is read one page at a time. Not measured. The first page on a very slow link wastes 40 s.

**Tests.** Four in `patience.rs` and one in `patience.test.ts`; all were seen to fail without the fix. So was `a_tail_whose_reader_has_paused_ends_on_a_signal_and_loses_nothing`. The Rust ones use the test host's network bare: the tampering one holds a frame back until it is whole, which at first made a slow link look silent.

**Scripts.** The tester's `clients/06`, `07`, `19` and `22`.
