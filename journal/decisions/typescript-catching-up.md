# TypeScript: catching up on 100,000 messages

**Problem.** It took 9.5 s against a target of 8. A profile showed the main thread idle for a third of that: it linked a page, waited for four other threads to check its signatures, and only then asked for the next.

The signatures take 11 processor-seconds, so Node's four threads cannot finish in under 2.7 s. The main thread's own time is the other bound.

Twenty writers of uneven activity, through a home, Node 20. The machine's 32 cores had a load of 80 to 140, so the wall times are noisy and the thread's processor time is the better guide. Three runs each, in turn. The last row was run later, in turn with the one before it, which then took 6.3 to 6.8 s.

| | Wall, s | Main thread, s |
|---|---|---|
| Before | 9.5, 13.8, 9.9 | 7.2 to 7.6 |
| The next page is asked for once this one is linked | 9.8, 9.0, 8.3 | 6.8 to 7.2 |
| An entry is hashed once, and bounded maps keep their iterator | 9.4, 7.7, 8.3 | 5.8 to 6.9 |
| No spread with fields after it, in four places | 8.0, 7.0, 7.7 | 5.2 to 5.5 |

**One page ahead, and not twelve as in Rust.** A linked page says exactly where the next begins, also one that skips, and only one is on the link at a time. So it needs no rule for slow links.
An answer waits for its turn before it is held to the reader's heads and hindsight, so those checks still see pages in order. The price is a round trip for each 1,000 commits, which is 8 s more at 80 ms. That was not measured.
